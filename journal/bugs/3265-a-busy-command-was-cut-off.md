# 3265. Over TLS, a busy `kestrel listen` was cut off

**Found** by an independent test of the clients. While `--answer-with` ran for 65 s, the node ended the connection, and 20 confirmed messages were never printed.

**Cause.** A command had one thread, which also served its connection. While that thread waited for a child, or for its output or input, it answered no ping. A TLS listener ends such a connection after 50 s.

**Fix.** Every command that calls a node has a second thread, which serves its connections. That covers `listen`, `votes`, `watch`, `export` and any later command, where `spawn_blocking` would have had to be remembered at each write.

**Test.** `busy_commands::a_listener_answers_pings_while_its_answering_command_runs` puts a ping on the connection while the child runs, and so needs no 50 s. The script is `cases/clients/3265_…`.

**Cost.** One thread, and a hand-over between threads for each frame.
