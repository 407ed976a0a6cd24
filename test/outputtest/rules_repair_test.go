//go:build e2e

package outputtest

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/storage/codec"
	"github.com/phasordb/phasordb/series"
)

// damageCatalog changes both copies of a catalog that has only stream. It starts with its version, a count of 1, the ID and the flags.
func (f *fixture) damageCatalog(t *testing.T, stream series.Stream) {
	paths, err := filepath.Glob(filepath.Join(f.cluster.GetObjectDirectory(), "*", "*-*"))
	require.NoError(t, err)
	start := slices.Concat([]byte{1, 1}, stream.ID[:], []byte{3})
	for _, path := range paths {
		if content, err := os.ReadFile(path); err == nil && bytes.Contains(content, start) {
			damagedPath := filepath.Join(t.TempDir(), "object")
			require.NoError(t, os.WriteFile(damagedPath, bytes.ReplaceAll(content, start, make([]byte, len(start))), 0o600))
			require.NoError(t, os.Rename(damagedPath, path))
		}
	}
}

func TestRulesKeepTheirResultsWhenARepairDropsAnInput(t *testing.T) {
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	getRange := func(name string) uint32 { return series.RangeOf(series.IDFromName(name), f.connection.RangeCount()) }
	var usedRanges []uint32
	for _, name := range []string{"running", "stopped"} {
		input, output, receiver := newStream("input/"+name), "derived/"+name, startWebhook(t)
		usedRanges = append(usedRanges, getRange(output), getRange("alarms/"+name))
		require.NotContains(t, usedRanges, getRange(input.Name))
		usedRanges = append(usedRanges, getRange(input.Name))
		f.writePoints(t, input, []int64{1}, 60)
		alarmPath := writeFile(t, formatAlarm(name, strconv.Quote(input.Name), receiver, "below = 59"))
		alarms := f.startCommand(t, "rules", alarmPath)
		alarms.waitForLog(t, "evaluating alarms")
		now := time.Now().UnixNano()
		f.writePoints(t, input, []int64{now, now + 1}, 58, 60)
		receiver.waitForEvents(t, "raised 58", "cleared 60")

		// This process starts after the writes, so that it has no job left at the repair.
		derivedPath := writeFile(t, formatDerivedStream(name, strconv.Quote(input.Name), output, ""))
		derived := f.startCommand(t, "rules", derivedPath)
		derived.waitForLog(t, `derived streams with a backlog","count":0`)
		if name == "stopped" {
			alarms.terminate(t)
			derived.terminate(t)
			f.writePoints(t, input, []int64{0}, 60) // The catalog becomes newer than the cursors.
		}
		_, err := f.connection.PreviewRetentionRule(t.Context(), series.RetentionRule{Prefix: "input/", RawAge: time.Hour}, false) // This flushes.
		require.NoError(t, err)
		f.damageCatalog(t, input)
		_, err = f.connection.Verify(t.Context(), client.VerifyOptions{Ranges: []uint32{getRange(input.Name)}, DropDamage: true})
		require.NoError(t, err)
		f.waitForValues(t, input.Name)
		if name == "stopped" {
			f.startCommand(t, "rules", alarmPath)
			derived = f.startCommand(t, "rules", derivedPath)
		}
		derived.waitForLog(t, "a derived stream keeps its old points")

		t.Log("two late events, the second of whose revisions follows any that the repair has caused")
		now = time.Now().UnixNano()
		f.writePoints(t, input, []int64{now, now + 5}, 60, 57)
		receiver.waitForEvents(t, "raised 58", "cleared 60", "raised 57")
		f.writePoints(t, input, []int64{now + 1, now + 2}, 56, 60)
		f.waitForValues(t, "alarms/"+name, 1, 0, 1, 0, 1)
		f.writePoints(t, input, []int64{now + 3, now + 4}, 55, 60)
		f.waitForValues(t, "alarms/"+name, 1, 0, 1, 0, 1, 0, 1)
		require.False(t, receiver.isWithdrawn(receiver.listEvents()[0]))
		f.waitForValues(t, output, 60, 58, 60, 60, 56, 60, 55, 60, 57)
	}
}

// Neither an undone deletion nor a recorded one of all points keeps a derived stream from following its input.
func (f *fixture) testUndoneDeletionOfAnInput(t *testing.T) {
	const output = "derived/undone/out"
	input, status, times := newStream("derived/undone/in/value"), newStream("derived/undone/in/status"), []int64{1, 2, 3}
	f.writePoints(t, status, times, 0, 0, 0)
	f.writePoints(t, input, times, 1, 2, 3)
	path := writeFile(t, formatDerivedStream("undone", strconv.Quote(input.Name), output, ""))
	rules := f.startCommand(t, "rules", path)
	f.waitForValues(t, output, 1, 2, 3)
	rules.terminate(t)
	ack, err := f.writer.DeleteStream(t.Context(), input)
	require.NoError(t, err)
	require.NoError(t, ack.Wait(t.Context()))
	deletions, err := f.connection.ListDeletions(t.Context(), series.DeletionFilter{Streams: []series.StreamID{input.ID}})
	require.NoError(t, err)
	require.NoError(t, f.connection.UndoDeletions(t.Context(), deletions))
	f.writePoints(t, status, times[1:2], absentStatus)
	f.startCommand(t, "rules", path)
	f.waitForValues(t, output, 1, 3)
	_, err = f.writer.DeleteInterval(t.Context(), input, series.AllTime)
	require.NoError(t, err)
	f.waitForValues(t, output)
}

func TestDamagedLeafOfOneInputStopsNoOtherDerivedStream(t *testing.T) {
	f := startFixture(t, localcluster.Config{NodeCount: 1, ExtraArgs: map[localcluster.Role][]string{localcluster.RoleNode: {"--cache-size=1"}}})
	const firstTime = 0x0102030405060708
	damaged, healthy, times := newStream("input/damaged"), newStream("input/healthy"), make([]int64, 5000)
	for index := range times {
		times[index] = firstTime + int64(index)
	}
	f.writePoints(t, damaged, times, make([]float64, len(times))...)
	_, err := f.connection.PreviewRetentionRule(t.Context(), series.RetentionRule{Prefix: "input/", RawAge: time.Hour}, false) // This flushes.
	require.NoError(t, err)
	firstLeafStart := codec.Append(nil, times[:1024], make([]float64, 1024))[:1]
	paths, err := filepath.Glob(filepath.Join(f.cluster.GetObjectDirectory(), "*", "*-*"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if offset := bytes.Index(content, binary.LittleEndian.AppendUint64(nil, firstTime)); err == nil && offset >= 3 && content[offset-3] == firstLeafStart[0] {
			content[offset]++
			damagedPath := filepath.Join(t.TempDir(), "object")
			require.NoError(t, os.WriteFile(damagedPath, content, 0o600))
			require.NoError(t, os.Rename(damagedPath, path))
		}
	}
	_, err = f.connection.Raw(t.Context(), damaged.ID, series.Interval{Start: firstTime, End: firstTime + 1})
	require.True(t, series.HasCode(err, series.CodeDataLoss), "err=%v", err)

	f.writePoints(t, healthy, []int64{1}, 60)
	f.startCommand(t, "rules", writeFile(t, formatDerivedStream("damaged", strconv.Quote(damaged.Name), "derived/damaged", "")+
		formatDerivedStream("healthy", strconv.Quote(healthy.Name), "derived/healthy", "")))
	f.waitForValues(t, "derived/healthy", 60)
}
