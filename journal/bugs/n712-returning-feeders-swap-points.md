# N712: feeders that returned to the table swapped their points

Found by a model tester of the operator's tools. A table omitted one site, and the complete one was applied again. A hospital's register then read `open`.
The cause, the fix and the tests are with [BR2](br2-outdated-table-ends-exemption.md). It costs one more request for each `config apply --feeders`.
