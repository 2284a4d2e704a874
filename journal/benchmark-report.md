# The report page and single calls

## Drawing

The page must work offline, and documents need the same plot as an image. A JavaScript library draws only in a browser, and
the Java chart libraries draw through AWT, which needs fonts on each load generator. None was tried. Three panels of
step lines are about 200 lines of SVG, and `<title>` elements give tooltips without a script.

## The worst gap of `bench operations`

A `get` took 1.3 ms through the Java client and 770 ms or more through the command line. A log of loaded classes put about
450 of 1,200 ms in building the models of all subcommands. Two or three runs each, on a busy machine:

| `get` | User CPU |
|---|---|
| Before | 1.34 to 1.49 s |
| Dynamic class archive alone | 0.81 to 0.97 s |
| Ahead-of-time cache alone; creating it takes 5 s instead of 2 s | 0.90 to 0.98 s |
| Class archive, and only the named subcommand | 0.70 to 0.87 s |

The second change gained less than the log suggested: picocli's own initialization still takes about 200 ms, and its class
files are too old for the archive. The elapsed time fell from 1.0 to 0.65 s.
