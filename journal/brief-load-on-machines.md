# The brief's load on separate machines

## Questions

One machine of 32 cores runs 300 servers at 7% of the brief's rate, on loopback and one disk. It cannot answer these:

1. **Does a server carry its share of the brief's load through the bad day?** That share is 400 reads/s and 27 uploads/s of 300 KB, with TLS.
   45 servers are the smallest cluster with 15 racks in which 1 server in 15 can fail. Their 18,000 reads/s are 5.4 GB/s, several times the peak of that machine.
2. **Where does the time go at that load**, when each server has its own cores, link and disk?

A few machines first measure plain TCP by core count, which sizes the servers and the drivers.

45 machines left a third question, because each server there has 44 peers and the masters see a seventh of the load:

3. **Do the barrier, the connections and the masters hold with 300 servers at 120,000 reads/s and 8,000 uploads/s?** Small photos keep that within the machines' links.
   The same machines then run photos of 300 KB at the rate that their links carry, for the table of where the time goes.
