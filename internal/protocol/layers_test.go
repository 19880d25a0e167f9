package protocol_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// layerDirectories lists the engine's layers from the lowest to the highest. The last is the engine itself.
var layerDirectories = []string{
	"model", "setpoint", "rules", "network", "core", "liveness", "repair", "reconfig", "stage", "",
}

const modulePath = "github.com/mistral-grid/gridpact/"

// getLayerIndex returns the index in layerDirectories of importPath, or -1 if it is in no layer.
func getLayerIndex(importPath string) int {
	relativePath, isInEngine := strings.CutPrefix(importPath+"/", modulePath+"internal/protocol/")
	if !isInEngine {
		return -1
	}
	directory, _, _ := strings.Cut(relativePath, "/")
	return slices.Index(layerDirectories, directory)
}

func TestNoPackageImportsAHigherLayer(t *testing.T) {
	listing, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./...").Output()
	if err != nil || len(listing) == 0 {
		t.Fatalf("go list: output=%q, error=%v", listing, err)
	}
	for line := range strings.Lines(string(listing)) {
		importPaths := strings.Fields(line)
		importer, importerIndex := importPaths[0], getLayerIndex(importPaths[0])
		if importerIndex < 0 {
			t.Errorf("package %s is in no layer", importer)
		}
		for _, imported := range importPaths[1:] {
			index := getLayerIndex(imported)
			if strings.HasPrefix(imported, modulePath) && (index < 0 || index > importerIndex) {
				t.Errorf("package %s imports %s, which is in a higher layer or outside the engine", importer, imported)
			}
		}
	}
}
