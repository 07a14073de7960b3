# The cost of a call outside its turn

## Problem

Between the parsed HTTP/2 request and its turn, and from its commit to its response, a call took 13.5% of the owner with the
batching client and cold flights, and 25 to 28% with a plain client and one flight. No function had more than 2%. The request's
future had 3,896 bytes, because each of nine layers kept its own copy of the request.
