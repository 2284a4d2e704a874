# The customer's peak with gathered leaders

The customer's profile is 150,000 reservations a second from 2,000 blocking sessions with plain reads, through one proxy on each of 25 client machines.
By the design documents, `678d0f45` commits 137,000 a second with it on 90 servers, with a commit p99 of 190 ms, 8.6% conflict aborts and 8.3% failures.

## The question

One machine has neither the hosts' stalls nor the cost of a packet between machines. With gathered leaders, the new overload signal and the latency budget:
does the profile keep the limits on 90 servers, and if not, in which stage is the time of the slowest 1%? Nine servers rehearse the commands at the same load per server.
