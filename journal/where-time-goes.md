# Where the time goes

## Questions

Version 0.5.0 has run on at most eight separate hosts, and no run has divided a hold's latency or a machine's time into its parts. One machine cannot answer these questions:

1. At the full size of 120 hosts, 72 million flights and 500,000 holds/s, how far is each phase from the hardware's limit, and what do the machines wait for?
2. Does that fleet serve a million holds/s, and the loss of a site at that rate?

Seven small hosts first rehearse the instrumentation.

The first run found confirmed holds that waited for up to 36 s on saturated hosts. One machine did not reproduce that, so a second run asks:

3. Does the fix of 58c0fb3d end those waits and the failed calls, and what is the tail then?
