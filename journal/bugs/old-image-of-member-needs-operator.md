# One disk that is reverted to before a member joined, or before all others were replaced, needs an operator

Status: open
Rank: 3
Scripts: none

- **Found by:** `recordcheck`, which no longer injects those two faults.
- **Symptom:** If one of two voters returns on an image from before it joined, the store stops. In a group of three, a member whose image lists only replaced members never rejoins.
- **Tried:** nothing yet.
- **Test:** none.
