//go:build e2e

package main

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

func (r commandRunner) killNode(t *testing.T, index int) {
	t.Helper()
	if err := r.cluster.Kill(localcluster.NodeName(index)); err != nil {
		t.Fatal(err)
	}
}

func TestClientCommands(t *testing.T) {
	runner := commandRunner{clustertest.Start(t, localcluster.Config{NodeCount: 3}), t.TempDir()}
	const file = "time,=a [V],b\n2024-01-31T12:00:00.000000001Z,-0.0,\n2024-01-31T12:00:01.000000000Z,0.1,NaN\n2024-01-31T12:00:03.000000000Z,2,-Infinity\n"
	if err := os.WriteFile(filepath.Join(runner.directory, "input.csv"), []byte(file), 0o600); err != nil {
		t.Fatal(err)
	}
	runner.runCommand(t, "import", "input.csv", "--prefix", "p")
	runner.runCommand(t, "import", "input.csv", "--prefix", "p/")
	runner.killNode(t, 0)

	t.Run("ExportedCSVImportsToTheSamePoints", func(t *testing.T) {
		runner.runCommand(t, "export", "--prefix", "p/", "-o", "exported.csv")
		runner.runCommand(t, "import", "exported.csv", "--prefix", "copy")
		expected := strings.Replace(file, "=a [V],b", "copy/p/=a [V],copy/p/b", 1)
		if actual := runner.runCommand(t, "export", "--prefix", "copy/"); actual != expected {
			t.Errorf("actual %q, expected %q", actual, expected)
		}
	})
	t.Run("Output", func(t *testing.T) {
		for commandLine, expected := range map[string]string{
			"query p/b --start 2024-01-31T12:00:02Z":                    "time,value\n2024-01-31T12:00:03.000000000Z,-Infinity\n",
			"query --prefix p/= --width 1d":                             "p/=a [V],2024-01-31T00:00:00.000000000Z,3,",
			"query latest --prefix p/ --tag unit=V --format json":       `"time":1706702403000000000,"value":2}`,
			"query nearest p/b --time 2024-01-31 --time-format ns":      "p/b,1706702401000000000,NaN\n",
			"query excursions --prefix p/ --above 0.1 --time-format ns": "p/=a [V],1706702403000000000,1706702403000000000,1,2\n",
			"query excursions --prefix p/ --below 9 --max-gap 1s":       "T12:00:01.000000000Z,2,",
			"query completeness p/b --rate 1":                           "p/b,3,2,2,1,",
			"query streams --contains P/B":                              "\np/b," + series.IDFromName("p/b").String(),
			"status":                                                    "Ranges: ",
		} {
			if actual := runner.runCommand(t, strings.Fields(commandLine)...); !strings.Contains(actual, expected) {
				t.Errorf("phasordb %s printed %q, expected it to contain %q", commandLine, actual, expected)
			}
		}
	})
	t.Run("DeletionIsListedAndUndone", func(t *testing.T) {
		expected := runner.runCommand(t, "export", "p/b")
		runner.runCommand(t, "delete", "p/b", "--all")
		listed := runner.runCommand(t, "deletions", "list", "--since", "now-1h")
		undone := runner.runCommand(t, "deletions", "undo", "--prefix", "p/")
		if !strings.HasSuffix(listed, "whole stream  p/b\n") || !strings.HasPrefix(undone, listed) {
			t.Errorf("listed %q and undid %q, expected the deletion of p/b in both", listed, undone)
		}
		if actual := runner.runCommand(t, "export", "p/b"); actual != expected {
			t.Errorf("actual %q, expected %q", actual, expected)
		}
	})
	t.Run("FailedExportLeavesNoFile", func(t *testing.T) {
		_, err := runner.tryCommand(t, "export", "p/b", "p/typo", "-o", "failed.cfg")
		if files, _ := filepath.Glob(filepath.Join(runner.directory, "failed*")); err == nil || !strings.Contains(err.Error(), "p/typo") || len(files) > 0 {
			t.Errorf("actual %v and the files %v, expected an error and none", err, files)
		}
	})
	t.Run("PythonExample", func(t *testing.T) { testPythonExample(t, runner) })
	t.Run("DeleteInMilliseconds", func(t *testing.T) {
		arguments := []string{"delete", "p/b", "--start", "1706702400000", "--end", "1706702402000"}
		if _, err := runner.tryCommand(t, arguments...); err == nil || !strings.Contains(err.Error(), "is in 1970") {
			t.Errorf("actual %v, expected a refusal of the bounds", err)
		}
		runner.runCommand(t, append(arguments, "--time-unit", "ms")...)
		if actual := runner.runCommand(t, "query", "p/b"); actual != "time,value\n2024-01-31T12:00:03.000000000Z,-Infinity\n" {
			t.Errorf("actual %q, expected only the last point", actual)
		}
	})
	t.Run("Delete", func(t *testing.T) {
		runner.runCommand(t, "delete", "p/b", "--start", "2024-01-31", "--end", "now")
		if actual := runner.runCommand(t, "query", "p/b"); actual != "time,value\n" {
			t.Errorf("actual %q, expected no points", actual)
		}
		runner.runCommand(t, "delete", "p/b", "--all")
		if _, err := runner.tryCommand(t, "query", "p/b"); err == nil {
			t.Error("a query of the deleted stream succeeded")
		}
	})
	t.Run("RecordedEvents", func(t *testing.T) { testRecordedEvents(t, runner) })
	t.Run("DeletionsOfManyStreamsShareAuditObjects", func(t *testing.T) {
		const streamCount = 600
		var names []string
		for index := range streamCount {
			names = append(names, fmt.Sprint("many/", index))
		}
		content := "time," + strings.Join(names, ",") + "\n2024-01-31T12:00:00Z" + strings.Repeat(",1", streamCount) + "\n"
		require.NoError(t, os.WriteFile(filepath.Join(runner.directory, "many.csv"), []byte(content), 0o600))
		runner.runCommand(t, "import", "many.csv")
		require.Equal(t, streamCount, strings.Count(runner.runCommand(t, append([]string{"delete", "--all"}, names...)...), ": deleted\n"))
		var objectCount int
		require.NoError(t, filepath.WalkDir(filepath.Join(runner.cluster.GetObjectDirectory(), "audit"), func(_ string, _ fs.DirEntry, err error) error {
			objectCount++
			return err
		}))
		require.Less(t, objectCount, streamCount/2)
	})
}

// findPython returns $PHASORDB_TEST_PYTHON, an interpreter with pyarrow and pandas, or skips the test.
func findPython(t *testing.T) string {
	interpreter := os.Getenv("PHASORDB_TEST_PYTHON")
	if interpreter == "" {
		t.Skip("PHASORDB_TEST_PYTHON is not set")
	}
	return interpreter
}

func testPythonExample(t *testing.T, runner commandRunner) {
	interpreter := findPython(t)
	runner.runCommand(t, "export", "--prefix", "p/", "-o", "exported.parquet")
	node, err := runner.cluster.Process(localcluster.NodeName(1))
	if err != nil {
		t.Fatal(err)
	}
	// For a path, pandas opens a Python file. A thread of Arrow that releases it during the exit aborts the interpreter.
	command := exec.CommandContext(t.Context(), interpreter, "-B", "-c", `
import sys, pandas, pyarrow, read_pandas
frame = read_pandas.read_frame(sys.argv[1], prefix="p/")
pandas.testing.assert_frame_equal(frame, pandas.read_parquet(pyarrow.OSFile(sys.argv[2])).set_index("time"), check_exact=True)
print(frame.index[0], frame["p/=a [V]"].tolist())`, node.HTTPURL, filepath.Join(runner.directory, "exported.parquet"))
	command.Dir = "../../examples/python"
	if actual, err := command.CombinedOutput(); err != nil || string(actual) != "2024-01-31 12:00:00.000000001+00:00 [-0.0, 0.1, 2.0]\n" {
		t.Errorf("Python printed %s, %v", actual, err)
	}
}

func parseCSV(t *testing.T, text string) [][]string {
	t.Helper()
	rows, err := csv.NewReader(strings.NewReader(text)).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	return rows
}

// testRecordedEvents imports real micro-PMU files, and kills a node before any flush.
func testRecordedEvents(t *testing.T, runner commandRunner) {
	if os.Getenv("PHASORDB_TEST_DATA") == "" {
		t.Skip("PHASORDB_TEST_DATA is not set")
	}
	directory, _ := filepath.Abs(os.Getenv("PHASORDB_TEST_DATA"))
	paths, _ := filepath.Glob(filepath.Join(directory, "lbnl-events", "*.csv"))
	if len(paths) == 0 {
		t.Fatalf("%s has no lbnl-events", directory)
	}
	for _, path := range paths {
		runner.runCommand(t, "import", path, "--prefix", filepath.Base(path))
	}
	runner.killNode(t, 1)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		expected, arguments := parseCSV(t, strings.NewReplacer("False", "0", "True", "1").Replace(string(content))), []string{"export", "--time-format=ns"}
		for _, name := range expected[0][1:] {
			arguments = append(arguments, filepath.Base(path)+"/"+name)
		}
		if actual := parseCSV(t, runner.runCommand(t, arguments...)); !slices.EqualFunc(actual[1:], expected[1:], func(a, b []string) bool {
			return a[0] == b[0] && slices.EqualFunc(a, b, func(a, b string) bool { return parseFloat(t, a) == parseFloat(t, b) })
		}) {
			t.Errorf("the export of %s differs from the file", path)
		}
		checkSag(t, runner, filepath.Base(path), expected)
	}
}

// checkSag compares the excursions of one phase below 95% of its first value with the rows of its file.
func checkSag(t *testing.T, runner commandRunner, prefix string, rows [][]string) {
	column := slices.Index(rows[0], "L1-Mag [Vrms]")
	threshold, expectedCount := 0.95*parseFloat(t, rows[1][column]), 0
	for _, row := range rows[1:] {
		if parseFloat(t, row[column]) < threshold {
			expectedCount++
		}
	}
	var actual struct{ Excursions []series.Excursion }
	output := runner.runCommand(t, "query", "excursions", prefix+"/"+rows[0][column], "--below", fmt.Sprint(threshold), "--format", "json")
	if err := json.Unmarshal([]byte(output), &actual); err != nil {
		t.Fatal(err)
	}
	for _, excursion := range actual.Excursions {
		expectedCount -= int(excursion.Count)
	}
	if expectedCount != 0 {
		t.Errorf("%s: the excursions %+v miss %d points below %v", prefix, actual.Excursions, expectedCount, threshold)
	}
}

func parseFloat(t *testing.T, text string) float64 {
	t.Helper()
	value, err := strconv.ParseFloat(text, 64)
	if err != nil {
		t.Fatal(err)
	}
	return value
}
