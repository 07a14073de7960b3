# Placement during partial partitions

Relay selection and elections took an unreachable node for an absent one. Several bugs shared that cause. The fleet simulation's partial_partitions.rs has each fault, with sites of 60 nodes.

## The limit of relays in one site

| Option | Result |
|---|---|
| Two in every site, while two other sites are reachable (0.5.0) | A site that is cut off takes five of its own and keeps its partitions. Uneven sites leave vacancies. |
| Two in every site, while two other sites exist | Rejected by reasoning. After the loss of one of three sites, hosts keep four relays, and a site's only host keeps two, so it stops. |
| **Two in the host's own site, while the other sites could take over** | Chosen. Only the loss of the host's own site also loses the writer. After that of any other, the host sends its tail to new relays. |
| Lift the limit once the log has stayed open for a while with a working object store | Rejected by reasoning. It would keep the last site serving, but a site that is cut off could then claim unowned partitions that no other can call. |

The price is that the last of three sites stops. From inside, it cannot tell two lost sites from its own isolation.

## Attempts in an unreachable site

A candidate that never answers blocks every other change of the ensemble until its timeout.

| Option | Result |
|---|---|
| Skip a site while two of its relays are excluded | Rejected by reasoning. In a single site, the same two unreachable relays are chosen again whenever their exclusion expires. |
| Longer exclusions | Rejected by calculation. A site of 60 would still take 48 s. |
| **Count consecutive failures for each site** | Chosen. The count gives the backoff, the site's rank while the ensemble lacks a member, and the next relay to try. |

A failed attempt to move to a nearer site used to forget the member that it was to displace, so the next proposal could take another relay of that member's site, for a put and a catch-up.

## A coordinator with failed links

| Option | Result |
|---|---|
| A coordinator that reaches no other site resigns | Rejected by reasoning. A site that is cut off would elect without end, and one failed link to one site would stay. |
| A coordinator asks other members before it marks a node as down | Not sufficient, by reasoning. The site would keep two coordinators, and in a single site one of them would get no routes. Pings through other sites serve only a site without a third node. |
| **A member with strictly more links takes over** | Chosen. It needs no new message, so it also replaces a coordinator of 0.5.0. |

The first version failed the cold start on a throttled object store, with 59 takeovers in 240 s: each winner had to discover its peers in the store again, and was replaced meanwhile.
The winner now polls the coordinators that it has just pinged, and no member probes while the store is throttled.
