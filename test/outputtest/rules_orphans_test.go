//go:build e2e

package outputtest

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// The input is deleted, and the state directory is lost, in one downtime. The rule "moved" has had another stream before.
func (f *fixture) testDeletedInputWithoutAState(t *testing.T) {
	const prefix = "derived/stateless/"
	input := newStream(prefix + "in/value")
	f.writePoints(t, input, []int64{1}, 60)
	formatRules := func(movedName string) string {
		return formatDerivedStream("statelessFixed", `"`+input.Name+`"`, prefix+"fixed", "") +
			formatDerivedStream("statelessChained", `"`+prefix+`fixed"`, prefix+"chained", "") +
			formatDerivedStream("statelessMoved", `"`+input.Name+`"`, prefix+movedName, "") +
			formatDerivedStream("statelessEach", `"{stream}"`, "{stream}/each", `for_each = { prefixes = ["`+prefix+`in/"] }`)
	}
	path := writeFile(t, formatRules("former"))
	rules := f.startCommand(t, "rules", path)
	for _, name := range []string{"fixed", "chained", "former", "in/value/each"} {
		f.waitForValues(t, prefix+name, 60)
	}
	rules.terminate(t)
	ack, err := f.writer.DeleteStream(t.Context(), input)
	require.NoError(t, err)
	require.NoError(t, ack.Wait(t.Context()))
	require.NoError(t, os.RemoveAll(path+".state"))
	require.NoError(t, os.WriteFile(path, []byte(formatRules("present")), 0o600))
	rules = f.startCommand(t, "rules", path)
	f.waitForValues(t, prefix+"fixed")
	f.waitForValues(t, prefix+"chained")
	rules.waitForLog(t, `whether its rule still applies to it; delete them if they no longer apply","stream":"`+prefix+`in/value/each"`)
	f.waitForValues(t, prefix+"former", 60)

	t.Run("KnownIssueForEach", func(t *testing.T) {
		points, err := f.connection.Raw(t.Context(), series.IDFromName(prefix+"in/value/each"), series.AllTime)
		if require.NoError(t, err); len(points.Times) > 0 {
			err = errors.New("the derived stream keeps its points")
		}
		expectedfailure.RequireFailure(t, err, "keeps its points")
	})
}
