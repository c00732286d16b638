# Bug 2035: three places where a newcomer was misled

A model wrote a chain on Kestrel as a new user would, and listed ten. These were the last three.

| what | fix | test |
| --- | --- | --- |
| `Publish` at a node with the wrong transport key asked for the root. | The refusal over gRPC, and so the command's, ends with the reason from the node's status. `PublishError::NotReady` lists the four things that a node can lack. | `a_refused_publish_names_what_the_node_lacks` |
| A joiner learns its start with its snapshot, and had fetched the whole chain by then. | With `await_start`, a node without a root follows no peer's tip and no block's parent until its client has spoken. It still takes live blocks. | `a_node_that_awaits_its_start_fetches_no_old_block_until_it_is_told` |
| The changelog did not say whether 0.2.0 can run beside `f09f8360`. | It does now. | |

**Rejected.** A new error for the library's `publish` would break a program that retries on `PublishError::NotReady`, and a field in that would stop it from compiling.
Waiting by default would leave behind any node that has no client to tell it the root.
