//go:build e2e

package outputtest

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

// testFormerInputs ends the use of inputs whose old points have expired, in each way. Their derived points cannot be computed again.
func (f *fixture) testFormerInputs(t *testing.T) {
	const prefix = "derived/former/"
	old, recent := time.Now().Add(-48*time.Hour).UnixNano(), time.Now().Add(-time.Minute).UnixNano()
	getInput := func(name string) series.Stream { return newStream(prefix+"in/"+name+"/x", "status_stream", "none") }
	deleteInput := func(name string) {
		ack, err := f.writer.DeleteStream(t.Context(), getInput(name))
		require.NoError(t, err)
		require.NoError(t, ack.Wait(t.Context()))
	}
	const rule = "[[rule]]\nname = %q\nexpression = '%s'\ntolerance = %q\nstore = '" + prefix + "out/%[1]s'\n"
	names, content := []string{"changed", "hidden", "stopped", "running", "recreated"}, ""
	for _, name := range names {
		f.writePoints(t, getInput(name), []int64{old, recent}, 1, 2)
		content += fmt.Sprintf(rule, name, fmt.Sprintf("2 * %q", getInput(name).Name), "0")
	}
	f.writePoints(t, getInput("successor"), []int64{recent + 1}, 5)
	f.writePoints(t, getInput("left"), []int64{recent, recent + 1e7, recent + 2e7}, 1, 2, 3)
	f.writePoints(t, getInput("right"), []int64{recent, recent + 1e7 + 100, recent + 2e7 + 100}, 1, 2, 3)
	content += fmt.Sprintf(rule, "paired", fmt.Sprintf("%q + %q", getInput("left").Name, getInput("right").Name), "1ms")
	ack, err := f.writer.DeleteInterval(t.Context(), getInput("right"), series.Interval{Start: recent, End: recent + 1})
	require.NoError(t, err)
	require.NoError(t, ack.Wait(t.Context()))
	path := writeFile(t, content)
	rules := f.startCommand(t, "rules", path)
	for _, name := range names {
		f.waitForValues(t, prefix+"out/"+name, 2, 4)
	}
	f.waitForValues(t, prefix+"out/paired", 4, 6)
	f.applyRetention(t, series.RetentionRule{Prefix: prefix + "in/", RawAge: time.Hour}, func() {
		for _, name := range names {
			f.waitForValues(t, getInput(name).Name, 2)
		}
	})

	t.Log("deletions of inputs while the rules run")
	deleteInput("running")
	deleteInput("recreated")
	f.writePoints(t, getInput("recreated"), []int64{recent + 1}, 7)
	f.waitForValues(t, prefix+"out/running", 2)
	f.waitForValues(t, prefix+"out/recreated", 2, 14)

	t.Log("a deletion while they are stopped, and a token that hides an input")
	rules.terminate(t)
	deleteInput("stopped")
	arguments := []string{"token", "create", "narrow", "--url", f.cluster.URL(), "--scope", "read,write,delete", "--prefix", prefix + "out"}
	for _, name := range []string{"changed", "stopped", "running", "recreated", "left", "right"} {
		arguments = append(arguments, "--prefix", prefix+"in/"+name)
	}
	token, err := f.cluster.RunCommand(t.Context(), append(arguments, f.credentialFlags["import"]...)...)
	require.NoError(t, err)
	wideFlags := f.credentialFlags["rules"]
	f.credentialFlags["rules"] = append(slices.Clone(wideFlags[:len(wideFlags)-1]), strings.TrimSpace(token))
	rules = f.startCommand(t, "rules", path)
	f.credentialFlags["rules"] = wideFlags
	rules.waitForLog(t, "computing derived streams")
	f.waitForValues(t, prefix+"out/stopped", 2)
	f.waitForValues(t, prefix+"out/hidden", 2, 4)
	require.Contains(t, rules.readLog(), "outside the prefixes of the token")

	t.Log("another input, a tolerance that pairs nothing, and the loss of the state")
	rules.terminate(t)
	require.NoError(t, os.RemoveAll(path+".state"))
	content = strings.NewReplacer(getInput("changed").Name, getInput("successor").Name, `"1ms"`, `"0"`).Replace(content)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	rules = f.startCommand(t, "rules", path)
	f.waitForValues(t, prefix+"out/changed", 2, 10)
	rules.waitForLog(t, "no time in common")
	rules.waitForLog(t, `derived streams with a backlog","count":0`)
	f.waitForValues(t, prefix+"out/paired", 4, 6)
	f.waitForValues(t, prefix+"out/recreated", 2, 14)
}
