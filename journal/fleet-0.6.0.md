# The fleet after the work on speed and overload

## Questions

One machine has no steal time, no tunnels and no 600,000 flights for each host, so it cannot answer these:

1. Where does a 4-core virtual host spend its time at 8,400 holds/s over 600,000 flights, and does the fleet's script work with this version? Eight hosts are the smallest cluster in which each is a relay of five others, as in a fleet.
2. Do the changes that were measured on one machine gain as much on those eight hosts, in alternation with 0.5.0?
3. Do 120 hosts now serve 500,000 holds/s with a p99 within 15 ms of an idle hold's, and a million without a failure, also through the loss of a site? What breaks at a higher rate?
