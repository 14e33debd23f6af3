# W1: the demo's timing was made easier

Status: open

Found by a model reading the history of the checks. The first viewer got a lead of 10 s, and joins went from 2 to 2.5 s apart, after the peers' share had fallen from 79% to about half.

The original timing was tried again, and failed two of four runs, and one of four with an attempted fix, so it cannot return until [K30](K30.md) is fixed. That file has the figures, the cause and the expected failure.

It later passed six of six runs, with 55 to 66%. It was not restored, because no fix had raised that share, and the limit is 50%.

With hints and blocks, it gave 63 and 57% on a busy machine, and was again not restored.
