# N161: corrected clocks stay fenced until their frames expire (open)

**Found by** the campaign with permanent kills, seed 71000223.

**How it shows (simulated):** one of 7 acceptors is down. The oscillators of three others run 1% fast for 7 s, and their time source then removes the 74 ms. They stay fenced for about 65 s, on 8 of 8 seeds. The other sites serve.

**Cause:** a frame follows the monotonic clock, so it keeps the drift and refutes the corrected wall clock. An acceptor withholds a refuted clock from all reads. The three others are no majority, so nobody gets a new frame until the old ones expire.

**No fix was attempted.** Counting the withheld clocks would end the wait. But after a wrong step of a majority, that rule alone keeps an old and a new frame from verifying different times.
The drift is 100 times what the guarantees assume, and the wait ends by itself.

**Test:** `corrected-clocks-without-a-majority.yaml` is expected to fail.
