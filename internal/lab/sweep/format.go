package sweep

import (
	"encoding/csv"
	"errors"
	"os"
	"path/filepath"
	"strconv"

	"github.com/mistral-grid/gridpact/internal/lab/report"
)

func formatDecimal(value float64, decimals int) string {
	return strconv.FormatFloat(value, 'f', decimals, 64)
}

// formatLatency returns an empty cell for an event that never happened.
func formatLatency(latency report.Milliseconds) string {
	if !latency.IsFinite() {
		return ""
	}
	return formatDecimal(float64(latency), 1)
}

// writeCSV creates the file name in outputDirectory.
func writeCSV(outputDirectory, name string, header []string, rows [][]string) error {
	file, err := os.Create(filepath.Join(outputDirectory, name))
	if err != nil {
		return err
	}
	return errors.Join(csv.NewWriter(file).WriteAll(append([][]string{header}, rows...)), file.Close())
}
