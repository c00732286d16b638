# Partners on machines at their limit

## The question

At `8f3efd57`, 125 machines of two cores delivered 36 to 48% of 8 MB blocks within 1 s, and 86% with recovery switched off. Is recovery now better than none on such machines?

One machine cannot say. There, 125 nodes at 20 MB/s would need several times its cores, and the limit that caused the collapse is missing: tunnels that share each node's own cores and drop packets.
The simulator's packet limit only imitates that. The size is that of the earlier run, so that the two can be compared.
