package spec

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

var (
	statesPattern     = regexp.MustCompile(`(\S+) states, stored`)
	errorCountPattern = regexp.MustCompile(`errors: (\d+)`)
	truncationPattern = regexp.MustCompile(`max search depth too small|Search not completed`)
)

// searchResult is the outcome of one run of a Spin verifier.
type searchResult struct {
	stateCount string
	// violated is true if an assertion of the model failed.
	violated bool
	// exhausted is true if the search visited every state and found no error of any kind.
	exhausted bool
	output    string
}

func skipWithoutSpin(t *testing.T) {
	t.Helper()
	for _, program := range []string{"spin", "gcc"} {
		if _, err := exec.LookPath(program); err != nil && os.Getenv("CI") == "true" {
			t.Fatalf("model checking needs %s in PATH: %v", program, err)
		} else if err != nil {
			t.Skipf("model checking needs %s in PATH: %v", program, err)
		}
	}
}

// runSearch generates, compiles and runs the verifier of modelFile. macros is a space-separated list of NAME or NAME=VALUE.
func runSearch(t *testing.T, modelFile, macros, optimizationFlag string) searchResult {
	t.Helper()
	directory := t.TempDir()
	// Reading the models through package os makes them inputs of the test cache.
	if err := os.CopyFS(directory, os.DirFS(".")); err != nil {
		t.Fatal(err)
	}
	runProgram := func(program string, arguments ...string) string {
		command := exec.CommandContext(t.Context(), program, arguments...)
		command.Dir = directory
		output, err := command.CombinedOutput()
		if err != nil {
			t.Fatalf("%s %v: %v\n%s", program, arguments, err, output)
		}
		return string(output)
	}
	var spinArguments []string
	for macro := range strings.FieldsSeq(macros) {
		spinArguments = append(spinArguments, "-D"+macro)
	}
	runProgram("spin", append(spinArguments, "-a", modelFile)...)
	memoryLimitMegabytes := "4096"
	if *runLargeSizes {
		memoryLimitMegabytes = "32768"
	}
	// Each model is one process, so partial order reduction has nothing to remove.
	runProgram("gcc", optimizationFlag, "-w", "-DSAFETY", "-DNOREDUCE", "-DMEMLIM="+memoryLimitMegabytes, "-o", "pan", "pan.c")
	output := runProgram("./pan", "-m1000000", "-w22", "-n")

	states, errorCount := statesPattern.FindStringSubmatch(output), errorCountPattern.FindStringSubmatch(output)
	if states == nil || errorCount == nil {
		t.Fatalf("verifier output lacks a state count or an error count:\n%s", output)
	}
	return searchResult{
		stateCount: states[1],
		violated:   strings.Contains(output, "assertion violated") && !strings.Contains(output, "invalid array index"),
		exhausted:  errorCount[1] == "0" && !truncationPattern.MatchString(output),
		output:     output,
	}
}
