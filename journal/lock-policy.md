# Lock policy in the node

At 890b57d, `hot-keys.toml` with 512 bookings in flight committed 6,756 a second from one process and 1,988 from 16. The protection was the coordinator's
key queues, which cover one process. On the nodes, waiters queued without limit and kept their other locks.

The commit "Try lock policies in the node, behind environment variables" (ab2b539) has the options of rounds 1 to 4 as `XALOG_NAME`, and a8e5861 removes the losers.
Round 5 only varied the divisor in `schedule_retry`, and its switch was not committed.

## Method

Each run took 3.5 or 4 s on an 8-core VM with syncs under 1 ms, which held the 8 nodes and the generator processes; the build had no LTO. Every VM ran all
variants of one workload in random order, and every audit passed. **Runs differ by 30%, and the VMs were short of CPU, so these figures only rank options.**

| Name | `xalog bench` |
|---|---|
| hot1, hot16, hot16i | `hot-keys.toml`, 512 in flight, from 1 or 16 processes; `i` is interactive |
| over16 | `hot-keys.toml` at 5,000/s (8,000 in round 1), 16 processes, a deadline of 1 s |
| rm16, rm1 | `read-mostly.toml` at 4,000, 2,500, 3,000 and 3,000/s in the four rounds from 16 processes; at 5,000/s from one; a deadline of 1 s |
| one16, small16 | `one-key.toml` with 128 in flight; `small-table.toml` with 256; 16 processes |
| mixed1, scan1 | `mixed.toml` with 512 in flight; `short-scans.toml` with 1,024; one process |

## Round 1: each mechanism alone

The base had one waiting group, replacement by older work, timeouts of 2 and 4 median hold times, turns 0.75 hold times apart, and refusals without a sync.
Bookings/s on two VMs:

| Variant | hot16 | over16 | one16 | small16 |
|---|---|---|---|---|
| The old policy (`LEGACY`) | 2,009, 2,641 | 2,578, 1,833 | 113, 107 | 4,281, 6,067 |
| Base | 4,042, 3,739 | 3,559, 2,274 | 314, 301 | 3,107, 3,504 |
| Random backoff instead of turns (`BLIND`) | 1,851, 1,735 | 1,477, 1,339 | 195, 187 | 615, 733 |
| Refusals wait for their sync (`SYNC`) | 3,162, 3,933 | 2,870, 2,660 | 429, 190 | 3,333, 3,648 |
| No replacement (`EVICT=0`) | 3,760, 3,922 | 3,525, 2,762 | 336, 152 | 2,470, 3,380 |
| Two waiting groups | 3,130, 4,314 | 2,706, 2,815 | 141, 111 | 922, 809 |
| No key queues in the coordinator | 3,514, 3,784 | 3,126, 2,390 | 341, 114 | 2,256, 2,148 |
| With the ordered retry | 2,979, 3,004 | 3,093, 2,390 | 260, 122 | 3,226, 5,183 |
| With the admission limit | 4,312, 3,730 | 2,817, 2,764 | 413, 188 | 3,180, 3,971 |

- **Turns are the gain.** A short queue with random backoff is worse than the old policy: 5 to 14 retries a booking, against 0.6 to 1.5.
- Replacement leaves the rate alone and halves p99: 823 and 889 ms on hot16, against 1,655 and 1,475.
- The base lost on small16. The median hold time includes waits, so timeouts and the estimate raised each other. Round 2 uses the 20th percentile (`DOWN=1` is the median).

Below, each line has the bookings/s of every VM and their mean, then the medians of p99 and of the cold keys' p99 in ms, retries for each commit, and updates/s of the hottest key.

## Round 2: the estimate, timeouts and spacing

```
hot16
  LEGACY: 2214/1048/2137/2366 mean 1941 p99 2769 cold 16 x0.36 hot 129
  -: 3158/2065/2936/2060 mean 2555 p99 1380 cold 26 x0.68 hot 137
  DOWN=1: 3334/1268/2648/2634 mean 2471 p99 1372 cold 24 x0.48 hot 138
  YOUNG=1,OLD=2: 3148/1808/3058/2522 mean 2634 p99 1241 cold 26 x0.75 hot 149
  YOUNG=0,OLD=2: 2930/1132/2666/2696 mean 2356 p99 1319 cold 23 x0.99 hot 143
  YOUNG=1,OLD=4: 3364/1083/2886/2167 mean 2375 p99 1327 cold 27 x0.78 hot 138
  GROUPS=2: 3212/2008/3240/2775 mean 2809 p99 1331 cold 24 x0.57 hot 164
  SPACING=0.6: 2977/1375/2560/2211 mean 2281 p99 1229 cold 31 x1.12 hot 126
  SPACING=1.6: 3707/1799/3120/2711 mean 2834 p99 1266 cold 23 x0.44 hot 151
  SYNC: 3944/2118/2946/1895 mean 2726 p99 1389 cold 26 x0.69 hot 137
  NOQUEUE: 3664/1578/2950/2775 mean 2742 p99 1163 cold 25 x0.72 hot 156
  LIMIT: 3111/1672/2762/3300 mean 2711 p99 1098 cold 26 x0.71 hot 160
  SORT: 3751/1810/3230/2157 mean 2737 p99 1249 cold 25 x0.67 hot 146
hot16i
  LEGACY: 1676/1502/1851/2026 mean 1764 p99 2982 cold 15 x0.45 hot 104
  -: 1666/2128/2822/2435 mean 2263 p99 1430 cold 19 x0.71 hot 120
  DOWN=1: 2364/2288/3218/2406 mean 2569 p99 1413 cold 17 x0.49 hot 128
  YOUNG=1,OLD=2: 1008/2442/3245/2316 mean 2253 p99 1372 cold 17 x0.75 hot 127
  YOUNG=0,OLD=2: 1495/2237/2826/2413 mean 2243 p99 1507 cold 17 x0.96 hot 124
  YOUNG=1,OLD=4: 2052/2228/2976/2717 mean 2493 p99 1294 cold 18 x0.76 hot 132
  GROUPS=2: 2305/2368/2607/2232 mean 2378 p99 1413 cold 18 x0.66 hot 129
  SPACING=0.6: 1686/1932/2968/2165 mean 2187 p99 1343 cold 22 x1.16 hot 108
  SPACING=1.6: 1798/2162/2464/2199 mean 2156 p99 1659 cold 17 x0.47 hot 118
  SYNC: 2154/2123/2857/2430 mean 2391 p99 1356 cold 20 x0.73 hot 120
  NOQUEUE: 1128/2228/2517/2272 mean 2036 p99 1421 cold 20 x0.73 hot 121
  LIMIT: 1670/2102/2745/2381 mean 2224 p99 1421 cold 19 x0.71 hot 121
  SORT: 1860/2270/3122/2454 mean 2426 p99 1335 cold 18 x0.72 hot 128
one16
  LEGACY: 107/124/138/95 mean 116 p99 1581 cold 0 x1.08 hot 116
  -: 421/561/565/270 mean 454 p99 686 cold 0 x1.50 hot 490
  DOWN=1: 368/266/806/216 mean 414 p99 1180 cold 0 x1.32 hot 317
  YOUNG=1,OLD=2: 407/546/609/221 mean 446 p99 727 cold 0 x1.51 hot 476
  YOUNG=0,OLD=2: 464/544/604/265 mean 469 p99 662 cold 0 x1.84 hot 504
  YOUNG=1,OLD=4: 519/290/565/355 mean 432 p99 944 cold 0 x1.72 hot 436
  GROUPS=2: 211/156/236/137 mean 185 p99 1602 cold 0 x2.78 hot 183
  SPACING=0.6: 382/339/517/152 mean 347 p99 827 cold 0 x2.81 hot 360
  SPACING=1.6: 401/408/646/242 mean 424 p99 1217 cold 0 x0.94 hot 404
  SYNC: 477/410/522/226 mean 409 p99 758 cold 0 x1.57 hot 443
  NOQUEUE: 483/518/510/208 mean 430 p99 676 cold 0 x1.49 hot 496
  LIMIT: 363/410/605/192 mean 392 p99 838 cold 0 x1.56 hot 386
  SORT: 420/405/456/254 mean 384 p99 836 cold 0 x1.61 hot 412
over16
  LEGACY: 3099/2492/3442/2808 mean 2960 p99 1806 cold 347 x0.51 hot 130
  -: 4816/2032/3550/2895 mean 3323 p99 1026 cold 117 x1.18 hot 68
  DOWN=1: 4058/2273/3390/3339 mean 3265 p99 1022 cold 90 x0.67 hot 82
  YOUNG=1,OLD=2: 4020/3280/3974/2834 mean 3527 p99 1014 cold 121 x1.16 hot 91
  YOUNG=0,OLD=2: 4162/2541/2761/2434 mean 2974 p99 1038 cold 149 x1.78 hot 37
  YOUNG=1,OLD=4: 4512/2570/2698/2883 mean 3166 p99 1040 cold 154 x1.27 hot 41
  GROUPS=2: 4146/3462/3290/3559 mean 3614 p99 1018 cold 72 x0.75 hot 85
  SPACING=0.6: 3508/2319/2190/2555 mean 2643 p99 1065 cold 215 x2.45 hot 31
  SPACING=1.6: 4184/3731/3536/2902 mean 3588 p99 1016 cold 75 x0.61 hot 101
  SYNC: 4097/3067/3100/2835 mean 3275 p99 1022 cold 114 x1.11 hot 60
  NOQUEUE: 4300/2345/2803/2638 mean 3021 p99 1042 cold 146 x1.27 hot 39
  LIMIT: 3432/2508/3224/2913 mean 3019 p99 1028 cold 142 x1.09 hot 63
  SORT: 4052/3672/3649/2976 mean 3587 p99 1014 cold 64 x0.98 hot 100
rm16
  LEGACY: 2473/2476/2472/1828 mean 2312 p99 30 cold 13 x0.01 hot 7
  -: 2475/2200/2477/2010 mean 2291 p99 482 cold 11 x0.86 hot 5
  DOWN=1: 2475/2474/2470/1748 mean 2292 p99 43 cold 13 x0.07 hot 8
  YOUNG=1,OLD=2: 2474/2479/2476/1954 mean 2346 p99 53 cold 15 x0.14 hot 8
  YOUNG=0,OLD=2: 2477/2221/2176/1780 mean 2164 p99 979 cold 45 x1.37 hot 2
  YOUNG=1,OLD=4: 2477/2278/2478/1727 mean 2240 p99 506 cold 42 x0.81 hot 3
  GROUPS=2: 2480/2234/2280/1731 mean 2181 p99 848 cold 108 x1.09 hot 2
  SPACING=0.6: 2474/2479/2481/1796 mean 2308 p99 36 cold 7 x0.05 hot 8
  SPACING=1.6: 2473/2475/2476/1695 mean 2280 p99 36 cold 10 x0.05 hot 7
  SYNC: 2474/2476/2256/1871 mean 2269 p99 473 cold 62 x0.77 hot 6
  NOQUEUE: 2088/2476/2477/1152 mean 2048 p99 603 cold 7 x0.96 hot 6
  LIMIT: 2469/2475/2477/2012 mean 2358 p99 35 cold 10 x0.05 hot 7
  SORT: 2478/2477/2477/1978 mean 2352 p99 21 cold 5 x0.02 hot 6
small16
  LEGACY: 4152/4108/4646/4097 mean 4251 p99 255 cold 0 x0.33 hot 0
  -: 4967/4720/5272/3767 mean 4681 p99 193 cold 0 x0.51 hot 0
  DOWN=1: 2683/1937/3290/2942 mean 2713 p99 399 cold 0 x0.40 hot 0
  YOUNG=1,OLD=2: 4927/4409/5604/4423 mean 4841 p99 198 cold 0 x0.77 hot 0
  YOUNG=0,OLD=2: 3782/2333/4584/4096 mean 3699 p99 209 cold 0 x1.60 hot 0
  YOUNG=1,OLD=4: 4789/2994/6801/5038 mean 4905 p99 166 cold 0 x0.71 hot 0
  GROUPS=2: 4814/3190/5312/4907 mean 4556 p99 197 cold 0 x0.42 hot 0
  SPACING=0.6: 4859/4477/5265/3795 mean 4599 p99 196 cold 0 x0.55 hot 0
  SPACING=1.6: 4964/3633/5947/4523 mean 4767 p99 196 cold 0 x0.47 hot 0
  SYNC: 4587/4020/5779/5820 mean 5052 p99 186 cold 0 x0.54 hot 0
  NOQUEUE: 4498/3390/5934/3726 mean 4387 p99 233 cold 0 x0.64 hot 0
  LIMIT: 4770/3009/5359/3939 mean 4269 p99 209 cold 0 x0.48 hot 0
  SORT: 4883/4694/6290/4228 mean 5024 p99 192 cold 0 x0.51 hot 0
```

## Round 3: longer waits for older work, and readers

`READERS=1` lets no reader replace a waiter, and `READERS=2` lets readers queue behind the one writer. `AGESPACE` lengthens a turn by the holder's age.

```
hot16
  LEGACY: 1910/1414/1955/1521 mean 1700 p99 2957 cold 18 x0.41 hot 102
  -: 2810/2727/1848/2217 mean 2401 p99 1507 cold 26 x0.48 hot 133
  OLD=30: 3173/2065/1946/2285 mean 2367 p99 1651 cold 27 x0.45 hot 113
  YOUNG=1,OLD=30: 3243/3086/2139/2559 mean 2757 p99 1311 cold 25 x0.51 hot 149
  YOUNG=1,OLD=30,GROUPS=2: 3193/2537/2821/2616 mean 2792 p99 1458 cold 25 x0.47 hot 143
  OLD=30,READERS=1: 3064/2663/2295/1905 mean 2482 p99 1454 cold 29 x0.46 hot 130
  OLD=30,READERS=2: 3303/1966/1982/2336 mean 2397 p99 1630 cold 30 x0.46 hot 120
  YOUNG=1,OLD=30,READERS=2: 2963/3467/2161/2409 mean 2750 p99 1266 cold 23 x0.52 hot 146
  OLD=30,SPACING=2.5: 2678/2037/3249/2522 mean 2621 p99 1475 cold 22 x0.32 hot 141
  OLD=30,SPACING=1,AGESPACE=1: 2846/2156/2445/2511 mean 2489 p99 1536 cold 24 x0.37 hot 134
  OLD=30,NOSORT: 3150/1700/2881/2493 mean 2556 p99 1413 cold 24 x0.46 hot 145
one16
  LEGACY: 112/127/141/98 mean 119 p99 1544 cold 0 x1.05 hot 119
  -: 434/569/642/313 mean 489 p99 801 cold 0 x1.00 hot 500
  OLD=30: 390/408/632/252 mean 420 p99 1051 cold 0 x1.00 hot 398
  YOUNG=1,OLD=30: 536/543/574/416 mean 517 p99 756 cold 0 x0.95 hot 539
  YOUNG=1,OLD=30,GROUPS=2: 183/238/288/180 mean 222 p99 1876 cold 0 x2.03 hot 210
  OLD=30,READERS=1: 450/498/483/279 mean 428 p99 913 cold 0 x1.02 hot 466
  OLD=30,READERS=2: 273/553/471/353 mean 412 p99 977 cold 0 x1.03 hot 412
  YOUNG=1,OLD=30,READERS=2: 385/529/523/416 mean 463 p99 889 cold 0 x1.00 hot 469
  OLD=30,SPACING=2.5: 471/536/598/407 mean 503 p99 1034 cold 0 x0.64 hot 503
  OLD=30,SPACING=1,AGESPACE=1: 256/575/477/333 mean 410 p99 1178 cold 0 x0.85 hot 404
  OLD=30,NOSORT: 402/538/438/319 mean 424 p99 971 cold 0 x0.98 hot 419
over16
  LEGACY: 2958/2783/3112/2812 mean 2916 p99 1819 cold 443 x0.51 hot 126
  -: 4164/2342/3329/3265 mean 3275 p99 1022 cold 100 x0.67 hot 73
  OLD=30: 3946/3117/3580/3404 mean 3512 p99 1018 cold 76 x0.63 hot 97
  YOUNG=1,OLD=30: 3774/3063/3729/2854 mean 3355 p99 1020 cold 86 x0.76 hot 86
  YOUNG=1,OLD=30,GROUPS=2: 3347/3233/4021/3366 mean 3492 p99 1020 cold 88 x0.70 hot 78
  OLD=30,READERS=1: 4046/2721/3483/3577 mean 3456 p99 1018 cold 63 x0.68 hot 96
  OLD=30,READERS=2: 3862/2511/3723/3448 mean 3386 p99 1016 cold 115 x0.77 hot 106
  YOUNG=1,OLD=30,READERS=2: 3733/3330/3714/2491 mean 3317 p99 1016 cold 86 x0.69 hot 91
  OLD=30,SPACING=2.5: 4177/2924/3401/2799 mean 3325 p99 1024 cold 88 x0.53 hot 71
  OLD=30,SPACING=1,AGESPACE=1: 3888/2951/3917/3431 mean 3546 p99 1016 cold 52 x0.50 hot 111
  OLD=30,NOSORT: 3725/3509/3094/2885 mean 3303 p99 1024 cold 73 x0.70 hot 75
rm16
  LEGACY: 2039/2978/2724/2964/2972/2439/1683/1088 mean 2361 p99 1262 cold 475 x0.45 hot 7
  -: 2401/2362/2339/2643/2377/2423/2415/1797 mean 2345 p99 1217 cold 327 x1.80 hot 0
  OLD=30: 2102/2304/2246/2961/1867/2163/2216/1869 mean 2216 p99 1298 cold 279 x1.88 hot 0
  YOUNG=1,OLD=30: 2249/2473/2322/2968/1817/2334/2256/1455 mean 2234 p99 1253 cold 278 x2.16 hot 1
  YOUNG=1,OLD=30,GROUPS=2: 2013/2965/2094/2969/1761/2001/1879/1115 mean 2100 p99 1434 cold 217 x1.58 hot 0
  OLD=30,READERS=1: 1550/1815/1885/2969/1852/1913/1937/1325 mean 1906 p99 1384 cold 604 x3.05 hot 0
  OLD=30,READERS=2: 1972/2446/2184/2973/1951/2258/2088/1433 mean 2163 p99 1364 cold 137 x1.58 hot 0
  YOUNG=1,OLD=30,READERS=2: 2031/2394/2286/2971/2024/2300/1922/1520 mean 2181 p99 1257 cold 202 x1.80 hot 0
  OLD=30,SPACING=2.5: 2149/2969/2379/2969/2182/2364/1959/1651 mean 2328 p99 1233 cold 127 x1.87 hot 1
  OLD=30,SPACING=1,AGESPACE=1: 2056/2956/2241/2974/2209/2127/2113/1694 mean 2296 p99 1335 cold 75 x1.65 hot 0
  OLD=30,NOSORT: 1924/2788/2461/2971/2438/2263/2278/1318 mean 2305 p99 1196 cold 260 x1.74 hot 1
small16
  LEGACY: 4832/4475/4627/4433 mean 4592 p99 229 cold 0 x0.32 hot 0
  -: 5675/4807/5103/4190 mean 4943 p99 186 cold 0 x0.46 hot 0
  OLD=30: 5476/4767/3699/3088 mean 4257 p99 222 cold 0 x0.47 hot 0
  YOUNG=1,OLD=30: 5355/4813/5510/4104 mean 4945 p99 173 cold 0 x0.65 hot 0
  YOUNG=1,OLD=30,GROUPS=2: 5853/4727/5391/3583 mean 4888 p99 183 cold 0 x0.61 hot 0
  OLD=30,READERS=1: 5389/4832/5389/4063 mean 4918 p99 180 cold 0 x0.48 hot 0
  OLD=30,READERS=2: 5496/4541/4247/4365 mean 4662 p99 236 cold 0 x0.43 hot 0
  YOUNG=1,OLD=30,READERS=2: 5891/4271/4251/3193 mean 4401 p99 225 cold 0 x0.61 hot 0
  OLD=30,SPACING=2.5: 5768/4206/4545/2767 mean 4321 p99 209 cold 0 x0.42 hot 0
  OLD=30,SPACING=1,AGESPACE=1: 5720/4565/5032/4463 mean 4945 p99 200 cold 0 x0.37 hot 0
  OLD=30,NOSORT: 5583/4611/5410/3974 mean 4895 p99 179 cold 0 x0.46 hot 0
```

## Round 4: turns for readers

On rm16 a writer's attempt refuses readers, whose own writes then return as further attempts. With `TURN=1` a refused reader takes a turn. With 2 it takes one
but returns soon, and with 3 it only returns soon.

```
mixed1
  LEGACY: 5504/6025/5879/7507 mean 6229 p99 227 cold 217 x0.01 hot 6
  -: 5928/5774/6031/7258 mean 6248 p99 263 cold 258 x0.08 hot 7
  TURN=1: 6150/4818/4992/7187 mean 5787 p99 291 cold 281 x0.08 hot 7
  TURN=2: 5669/5848/5132/4560 mean 5302 p99 298 cold 288 x0.08 hot 6
  TURN=3: 6080/5784/5480/7204 mean 6137 p99 265 cold 259 x0.07 hot 7
  TURN=2,READERS=2: 5821/5105/6119/7867 mean 6228 p99 262 cold 253 x0.07 hot 8
  TURN=2,READERS=2,YOUNG=3: 6144/4690/5808/6168 mean 5702 p99 251 cold 242 x0.02 hot 6
  TURN=1,READERS=2,YOUNG=3: 5973/6363/5434/8384 mean 6539 p99 234 cold 210 x0.01 hot 8
  TURN=2,LIMIT: 6056/5563/5420/6881 mean 5980 p99 212 cold 206 x0.05 hot 8
rm1
  LEGACY: 4929/3721/4936/4570 mean 4539 p99 386 cold 17 x0.00 hot 14
  -: 4936/4814/4950/4982 mean 4920 p99 156 cold 17 x0.01 hot 15
  TURN=1: 4922/3899/3838/4976 mean 4409 p99 580 cold 23 x0.01 hot 13
  TURN=2: 4950/4234/5016/4895 mean 4774 p99 121 cold 15 x0.00 hot 14
  TURN=3: 4947/4496/4962/4956 mean 4840 p99 259 cold 17 x0.01 hot 15
  TURN=2,READERS=2: 4957/4864/5002/4894 mean 4929 p99 216 cold 22 x0.01 hot 15
  TURN=2,READERS=2,YOUNG=3: 4955/4174/4923/4942 mean 4749 p99 241 cold 29 x0.00 hot 15
  TURN=1,READERS=2,YOUNG=3: 4947/4330/4938/4896 mean 4778 p99 142 cold 20 x0.00 hot 14
  TURN=2,LIMIT: 4957/4376/4958/4646 mean 4734 p99 392 cold 23 x0.01 hot 14
rm16
  LEGACY: 2422/1947/1015/1648/2967/2652/1092/2973/2955/1742/1583/2333 mean 2111 p99 1622 cold 889 x0.47 hot 4
  -: 2414/1983/1579/1993/2964/2468/1764/2786/2539/2138/2148/2260 mean 2253 p99 1368 cold 392 x1.50 hot 0
  TURN=1: 2434/2471/1486/1987/2967/2822/2046/2970/2402/1932/2153/2787 mean 2372 p99 1237 cold 348 x1.27 hot 0
  TURN=2: 2862/2354/1452/1960/2970/2576/1934/2966/2556/2095/2185/2503 mean 2368 p99 1155 cold 237 x1.37 hot 0
  TURN=3: 2316/2214/1014/2149/2970/2538/2008/2968/2608/2118/2088/2330 mean 2277 p99 1257 cold 414 x1.50 hot 0
  TURN=2,READERS=2: 2475/2808/1708/2090/2972/2775/2130/2968/3010/2413/2428/2698 mean 2540 p99 965 cold 208 x1.05 hot 2
  TURN=2,READERS=2,YOUNG=3: 2614/2556/1843/2424/2962/2976/2052/2968/2730/2383/2349/2386 mean 2520 p99 1094 cold 265 x1.05 hot 0
  TURN=1,READERS=2,YOUNG=3: 2624/2404/1832/2227/2972/3032/1751/2964/2875/1788/2299/2571 mean 2445 p99 1139 cold 134 x1.03 hot 0
  TURN=2,LIMIT: 2734/2442/1538/1756/2972/3014/1801/2973/2965/2228/2351/2527 mean 2442 p99 1024 cold 302 x1.19 hot 0
scan1
  LEGACY: 5575/4418/5164/4522 mean 4920 p99 1001 cold 62 x0.01 hot 30
  -: 4902/4813/5775/4539 mean 5007 p99 1114 cold 61 x0.04 hot 29
  TURN=1: 5586/4359/5170/4669 mean 4946 p99 1122 cold 64 x0.04 hot 29
  TURN=2: 4208/5196/5302/4243 mean 4737 p99 1130 cold 63 x0.05 hot 27
  TURN=3: 4318/4521/5506/5567 mean 4978 p99 1143 cold 60 x0.05 hot 29
  TURN=2,READERS=2: 4873/4372/5881/5720 mean 5212 p99 1038 cold 60 x0.04 hot 31
  TURN=2,READERS=2,YOUNG=3: 5217/4684/6667/5585 mean 5538 p99 1055 cold 53 x0.01 hot 31
  TURN=1,READERS=2,YOUNG=3: 4604/4455/5908/6135 mean 5276 p99 1071 cold 57 x0.02 hot 33
  TURN=2,LIMIT: 4532/4502/4685/5022 mean 4685 p99 1171 cold 67 x0.06 hot 27
```

## Round 5: how late a turn may be

Under overload every turn was just before its deadline, where the request replaces other waiters and then times out. `DIV=N` gives a turn only within 1/N of the
remaining time; `X` marks a repetition. Runs of 6 s, 8 processes, a deadline of 1 s: `hub-port-transshipment.toml` at 6,000/s, `one-key.toml` at 3,000/s (k5),
`hot-keys.toml` at 8,000/s (o8) and `quote-and-book.toml` at 5,000/s. We took 2: it halves p99 on o8, and 4 gives up more of a backlog that could still finish.

```
hub
  DIV=1: 4182/3411 mean 3796 p99 1282 cold 1112 x0.57 hot 3
  DIV=2: 4012/4637 mean 4324 p99 1151 cold 846 x0.51 hot 6
  DIV=4: 5028/3678 mean 4353 p99 1130 cold 673 x0.47 hot 7
  DIV=1,X: 4169/4074 mean 4121 p99 1184 cold 952 x0.52 hot 3
  DIV=2,X: 4806/4198 mean 4502 p99 1130 cold 697 x0.51 hot 7
  DIV=4,X: 4712/4238 mean 4475 p99 1100 cold 600 x0.46 hot 6
k5
  DIV=1: 271/97 mean 184 p99 1012 cold 0 x2.67 hot 219
  DIV=2: 181/78 mean 130 p99 1014 cold 0 x3.04 hot 168
  DIV=4: 126/99 mean 113 p99 1014 cold 0 x3.19 hot 165
  DIV=1,X: 258/166 mean 212 p99 1010 cold 0 x2.18 hot 254
  DIV=2,X: 337/114 mean 225 p99 1010 cold 0 x2.48 hot 246
  DIV=4,X: 245/142 mean 194 p99 1010 cold 0 x2.57 hot 212
o8
  DIV=1: 5129/5544 mean 5337 p99 1014 cold 41 x0.61 hot 124
  DIV=2: 5759/5823 mean 5791 p99 553 cold 33 x0.63 hot 146
  DIV=4: 5981/6199 mean 6090 p99 362 cold 29 x0.60 hot 176
  DIV=1,X: 6071/5485 mean 5778 p99 1012 cold 28 x0.57 hot 162
  DIV=2,X: 5758/6295 mean 6026 p99 573 cold 30 x0.61 hot 168
  DIV=4,X: 6211/6120 mean 6166 p99 369 cold 27 x0.58 hot 184
quote
  DIV=1: 4904/4911 mean 4907 p99 51 cold 25 x0.08 hot 35
  DIV=2: 4829/4904 mean 4866 p99 248 cold 37 x0.13 hot 29
  DIV=4: 4908/4896 mean 4902 p99 57 cold 26 x0.08 hot 33
  DIV=1,X: 4900/4900 mean 4900 p99 171 cold 32 x0.11 hot 34
  DIV=2,X: 4854/4899 mean 4876 p99 174 cold 32 x0.11 hot 32
  DIV=4,X: 4804/4899 mean 4851 p99 143 cold 34 x0.12 hot 30
```

## Decisions

| Mechanism | Result |
|---|---|
| One exclusive waiter; other modes queue behind it | Kept. The model had favoured one group of any mode |
| Turns of a hold time plus the holder's age; a refused reader takes one and returns soon | Kept |
| Waits of 1 hold time for younger work and 8 for older | Kept. Not waiting at all lost |
| A refusal without a sync | **Removed.** No gain beyond the noise with fast syncs, and a commit that its votes decide needs a durable rollback anyway. Round 6 has slow syncs |
| Sorting each branch's keys | Removed. It seemed to gain in round 2, and did not in round 3 |
| The coordinator's admission limit, adaptive timeout and ordered retry | Deleted. The ordered retry gained only on small16, where the lower percentile gains as much |
| The coordinator's early hand-off of a key | Deleted without a measurement: it hid the decision's sync, which a commit no longer waits for |
| The coordinator's key queues | Kept. One process needs no retries with them, and small16 lost a third without them in round 1 |

## Round 6: parked requests, and refusals without a sync again

A turn is a time, not a reservation, so a key can be idle while its backlog sleeps. 30001de lets a refused request *park* on the node instead, holding nothing and
ordered by its deadline, and da335b8 removes that. `PARK=1` wakes one when the key becomes free, 2 whenever its queue is empty, and 3 wakes two when it is free.
`NOSYNC` refuses without a sync. `EAGER` appends each commit to the decision log at once, as before [the batching](coordinator-batching.md).

`hot-keys.toml` with 512 in flight on a quiet 32-core VM, six runs of 4 s in alternation; the host was busy in the fourth:

| Processes | Variant | Bookings/s | Median | Median p99, ms |
|---|---|---|---|---|
| 1 | `EAGER` | 10,748, 11,325, 12,850, 9,910, 9,304, 9,948 | 10,350 | 355 |
| 1 | Base | 11,463, 11,303, 12,487, 9,019, 9,696, 10,511 | 10,910 | 405 |
| 16 | `EAGER` | 6,119, 6,229, 7,262, 4,911, 4,586, 5,310 | 5,710 | 768 |
| 16 | Base | 7,263, 7,898, 8,590, 3,076, 6,468, 6,811 | 7,040 | 610 |
| 16 | `PARK=1` | 8,021, 8,333, 8,710, 4,835, 6,408, 7,382 | 7,700 | 571 |
| 16 | `PARK=2` | 7,858, 8,870, 8,964, 4,639, 7,034, 7,300 | 7,580 | 292 |
| 16 | `PARK=3` | 7,449, 8,439, 8,136, 4,384, 6,719, 6,977 | 7,210 | 481 |
| 16 | `NOSYNC` | 7,894, 8,770, 7,222, 5,976, 7,670, 7,202 | 7,450 | 578 |
| 16 | Both, with `PARK=2` | 7,886, 9,157, 7,298, 6,193, 8,010, 7,726 | 7,810 | 332 |
| 16 | `NOSYNC`, `SPACING=0.6` | 8,013, 8,914, 7,494, 6,437, 7,422, 7,995 | 7,740 | 466 |

Eight 2-core machines for the nodes, and 12 processes on 12 others, with a round trip of 2 ms or more. Bookings/s in three runs of 10 s:

| Load | Base | `PARK=2` | `NOSYNC` | `SPACING=0.6` |
|---|---|---|---|---|
| `hot-keys.toml`, 516 in flight | 2,078, 2,722, 2,673 | 1,974, 2,339, 2,179 | 2,552, 2,259, 2,234 | 2,802, 2,278, 2,456 |
| The same from one process | 3,415, 3,236, 3,327 | | | |
| Interactive | 1,311, 1,445, 1,312 | 1,305, 1,136, 1,353 | 1,537, 1,219, 1,583 | 1,610, 1,249, 1,601 |
| 15,000/s with a deadline of 1 s | 5,643, 5,725, 5,754 | 5,095, 5,146, 5,176 | 5,516, 5,506, 5,515 | 5,583, 5,531, 5,653 |
| `read-mostly.toml` at 6,000/s, likewise | 4,683, 4,674, 4,484 | 4,434, 4,386, 4,304 | 4,580, 4,505, 4,581 | 4,438, 4,463, 4,654 |
| 516 in flight, disks capped at 400 IOPS | 247, 308, 279 | 254, 248, 268 | 303, 317, 303 | 241, 241, 269 |

Neither stays. Parking gains 8% and halves p99 on loopback, but over a network its wake-up costs a round trip: it loses up to 18%, and under overload p50 rises from 60 to
737 ms. It would also need a new request in three clients. `NOSYNC` is within the noise, with slow syncs too. The trial carried the key in `blocking_xid`, which is why
its `read-mostly.toml` runs failed the audit's check of that field.

**The bottleneck is the hold time.** In every loopback run the hottest key is at or above one update for each median hold time. That time is 2.0 ms from one process and 2.8 from 16,
whose unbatched requests and retries cost the nodes 850 µs of CPU for a booking instead of 300. So 16 processes reach 65% of one against a bound of about 72%, and
80% on separate machines.

## Overload and a coordinator that is cut off

One run of 45 s each on those machines, with a deadline of 1 s.

- `hot-keys.toml` alternated between 1,560/s and 12,500/s, which is 4.7 times its closed-loop peak. The bursts committed 4,500 to 5,300/s, refused no booking on cold keys, and
  refused the others after a median of 49 ms. p99 was normal 2 s after each. The cold keys' p99 rose from 20 to 125 ms meanwhile, because the tunnels were saturated.
- At 1,560/s, three of the 12 processes were cut off for 15 s. The other nine committed 76% and 92% of their bookings in the first two seconds, and all from then on;
  interactive, 81% and 92%. One booking of a process that was cut off had been committed by a survivor, so its owner reported `OutcomeUnknown`. `xalog bench` cannot count
  such a booking and fails its audit by exactly that one.

## What remains

On `read-mostly.toml` beyond its capacity, writers of the hottest keys get almost nothing under every variant: 0 to 2 updates a second. `read_committed` is the remedy that we have.
