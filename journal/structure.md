# Packages of the core, and the lab as a separate archive

## `core`

It was one package of 41 classes, and `Member` had 44 fields that seven classes wrote. It is now a package for each job, and `Member` has one part for each owner.

| Option for `Member` | Cost |
|---|---|
| A chain of superclasses | No memory, but every field stays in one namespace |
| A map by peer id in each owner | A hash lookup for each part on every exchange |
| **Final fields that hold the parts** | Chosen. Seven more objects, allocated together: about 80 bytes a member by calculation. Its CPU cost was not measured by itself |

The packages depend on each other through `Member`, so their fields are public. The split makes ownership visible, and does not enforce it.

## The lab

It was 29% of the code in every deployment. `demo` and `cluster up` used only its process launcher, which is now a module.

| Option | Why not, or why |
|---|---|
| The lab above `cli`, found by `ServiceLoader` | Needs a further module to package both, and the command tests' helpers in a test jar |
| **An optional dependency of `cli`, in its own archive** | Chosen. The lab's option parsing stays in the main archive, and `sowatch lab` says what to install |

## Binding YAML to records

`RecordBinder` stays in place of Jackson's binding. This was decided by reading, without a trial. One document combines several files and environment variables, so Jackson would bind a merged tree, and each error's path
would have to be mapped back to its node. Defaults, ranges, required keys and a constructor's own message would each need a deserializer modifier. Those are most of the binder's 230 lines.
