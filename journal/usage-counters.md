# Usage counters for billing

**Problem.** The metrics showed the rates of the five busiest tenants, from a sample of the requests. With 200 active merchants, 195 could not be billed at all, and a rate that is scraped
cannot be summed exactly. This entry was written from the code, after the change. The other options were not built.

## Where the counts live

| Option | Verdict |
| --- | --- |
| A metric for each tenant | Four series for each tenant and node. 100,000 tenants on ten nodes would be 4 million. |
| The sampler's estimates | They are right for large tenants, and arbitrary for small ones. |
| Counters in the log or the store | They would survive a node, but followers would have to write, and an idle database would not stay idle. |
| **Exact counters in each process, and a tool that sums them** | Chosen. What a node has counted since the tool's last run is lost when it stops. |

A reader thread adds to a hash map of its own, and passes that to the monitor thread after a second or at 4,096 tenants. So a request takes no lock and changes no shared cache line.
A node keeps 100,000 tenants, and counts further ones together, since clients choose the names.

`fstore usage --state` keeps the last counters of each process under its random node id. A new id at a known address ends the earlier process, whose counters move to a sum. Counters therefore never
decrease, and the file does not grow with restarts.

## A check as a user

200 tenants wrote 400 rows and made 794 reads through a router. The tool reported exactly those, also after a follower had stopped, the primary was killed, and that node had restarted.
It exited with 3 only while the killed node was down. Names with commas, line breaks and invalid UTF-8 came back percent-encoded. On a standby it reported the missing primary as a problem
even with `--node`, which is fixed.

The counters' own cost in CPU time has not been measured.
