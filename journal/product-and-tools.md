# Separating the product from the tools

## Problem

A design review of `5712d50` found that `cli` took its default port, its shard count, an exit code, the JVM options and two operator checks from
`bench`. The tools were 31% of the shipped source, and all were on a node's class path. The bytecode check skipped `cli`, and could not have seen
the inlined constants. `Database` returned wire records, so each change of a status message changed the public API.

## Modules

| Question | Options | Choice |
|---|---|---|
| Enforcement | ArchUnit; Maven's enforcer | The enforcer. A class that is not on the compile class path cannot supply a constant |
| `cluster start` shared its class with the network proxy and the disk agent | Ship both in the product; a subclass in `bench` | `InstrumentedCluster`. The agent's jar now holds its classes, because nodes have only the product's jars |
| The tests of `storage` need in-memory storage, which needs `storage` | A test jar; a module whose sources those tests also compile | The module. A test jar does not resolve in builds that skip test compilation, and `simulate` needs the classes |
| `--help` must list all commands | Copies of the descriptions in `cli`; the tools' main class prints it | The main class, so that each description exists once |
| The launcher's build | One for the product and one for the tools; one for both | One, so that a copied tree runs every command without a network |

The tests of `cli` no longer wait for those of `bench` and `simulation`, and those of `tools` follow all three. The effect on the duration of CI was not measured.

## API

`Administration` has the operators' methods, and `ToolAccess` the restore lock. The names that the manual showed stay in `Database` as default
methods, because their removal would give applications nothing.

The records in `client.status` copy the wire records under the same accessor names, at the cost of one converter. A smaller public status, with a second
one for the command, would have taken the loops' load and the contended keys from applications.

`ClusterMap`, `NodeInfo` and `NodeState` stay public, although they are also encoded. They were in the published Javadoc, and programs name them.
