mod corruption;
mod fuzzing;
mod races;
mod rebuild;
mod schedules;
mod script;
