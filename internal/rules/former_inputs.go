package rules

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/selection"
	"github.com/phasordb/phasordb/series"
)

// A derived point whose input has expired cannot be computed again. An input stops reporting its expiry when it is deleted or leaves
// the expression, so the output has these tags. Unlike the state directory, they last as long as its points.
const (
	// inputsTag has the result of formatInputIDs.
	inputsTag = "rule_inputs"
	// keptBeforeTag has the latest expiry of a former input, in RFC 3339. The rule deletes no earlier point.
	keptBeforeTag = "rule_kept_before"
)

// formatInputIDs returns a hash of ids if their list exceeds the size of a tag.
func formatInputIDs(ids []series.StreamID) string {
	var texts []string
	for _, id := range ids {
		texts = append(texts, id.String())
	}
	slices.Sort(texts)
	text := strings.Join(texts, ",")
	if len(text) > series.MaxTagValueBytes {
		return fmt.Sprintf("%016x", xxhash.Sum64String(text))
	}
	return text
}

// findFormerInputs returns the inputs from which the points of output were computed. record can be zero.
func findFormerInputs(output *series.Stream, record derivedRecord) (ids []series.StreamID, isKnown bool) {
	tag := output.Tags[inputsTag]
	if len(record.InputIDs) > 0 && (tag == "" || tag == formatInputIDs(record.InputIDs)) {
		return record.InputIDs, true
	}
	for text := range strings.SplitSeq(tag, ",") {
		var id series.StreamID
		if id.UnmarshalText([]byte(text)) != nil {
			return nil, false
		}
		ids = append(ids, id)
	}
	return ids, true
}

// parseKeptBefore accepts nil. A malformed tag keeps all points.
func parseKeptBefore(output *series.Stream) int64 {
	if output == nil || output.Tags[keptBeforeTag] == "" {
		return series.MinTime
	}
	parsed, err := time.Parse(time.RFC3339Nano, output.Tags[keptBeforeTag])
	if err != nil {
		return series.EndOfTime
	}
	return parsed.UnixNano()
}

// streamHistory is what the cluster has recorded about the removal of the points of a stream.
type streamHistory struct {
	// stream is nil if it does not exist, or if the token hides it.
	stream *series.Stream
	// hasDeletion reports a deletion of the whole stream that can be undone.
	hasDeletion bool
	// expiredBefore covers the stream before that deletion too. It is series.EndOfTime if it is unknown.
	expiredBefore int64
}

type streamHistories map[series.StreamID]streamHistory

// readHistories lists the deletions last, so that it finds one that has made an earlier read miss an expiry.
func readHistories(ctx context.Context, connection *client.Client, ids []series.StreamID) (streamHistories, error) {
	histories := streamHistories{}
	ids = slices.DeleteFunc(slices.Clone(ids), func(id series.StreamID) bool {
		_, isRepeated := histories[id]
		histories[id] = streamHistory{}
		return isRepeated
	})
	if len(ids) == 0 {
		return histories, nil
	}
	observed, expiredBefore := observeExpiry(connection)
	if err := observed.NewExecutor().Reader.ProbeExpiry(ctx, ids, series.MinTime); err != nil {
		return nil, err
	}
	streams, err := connection.Describe(ctx, ids)
	if err != nil {
		return nil, err
	}
	deletions, err := connection.ListDeletions(ctx, series.DeletionFilter{Streams: ids, DeletesStream: true})
	for index, id := range ids {
		history := streamHistory{stream: streams[index], expiredBefore: series.MinTime}
		if end, hasExpired := expiredBefore[id]; hasExpired {
			history.expiredBefore = end
		}
		histories[id] = history
	}
	for _, deletion := range deletions {
		history := histories[deletion.Stream.ID]
		history.hasDeletion, history.expiredBefore = true, max(history.expiredBefore, deletion.ExpiredBefore)
		histories[deletion.Stream.ID] = history
	}
	for id, history := range histories {
		if history.stream == nil && !history.hasDeletion {
			histories[id] = streamHistory{expiredBefore: series.EndOfTime}
		}
	}
	return histories, err
}

// findExpiredEnd returns the time before which a point that was computed from ids can lack one of them.
func (h streamHistories) findExpiredEnd(ids []series.StreamID, tolerance time.Duration) int64 {
	end := series.MinTime
	for _, id := range ids {
		if h[id].expiredBefore > series.MinTime {
			end = max(end, widenInterval(series.Interval{End: h[id].expiredBefore}, tolerance).End)
		}
	}
	return end
}

// listUnrecorded returns those of ids that have no deletion of the whole stream.
func (h streamHistories) listUnrecorded(ids []series.StreamID) []series.StreamID {
	return slices.DeleteFunc(slices.Clone(ids), func(id series.StreamID) bool { return h[id].hasDeletion })
}

// raiseKeptBefore makes keptBeforeTag of output at least end, and returns its value. series.EndOfTime stands for the end of the present points.
func (e *Engine) raiseKeptBefore(ctx context.Context, output *series.Stream, end int64) (int64, error) {
	if output == nil {
		return series.MinTime, nil
	}
	isUnknown := end == series.EndOfTime
	if isUnknown {
		ends, err := e.connection.NewExecutor().Reader.Ends(ctx, []series.StreamID{output.ID})
		if err != nil {
			return end, err
		}
		end = min(ends[0], time.Now().UnixNano())
	}
	if stored := parseKeptBefore(output); stored >= end {
		return stored, nil
	}
	text := time.Unix(0, end).UTC().Format(time.RFC3339Nano)
	e.logger.Warn("a derived stream keeps its old points, because an input may have expired or lost them; delete them if they no longer apply",
		"stream", output.Name, "before", text, "is_expiry_known", !isUnknown)
	return end, e.connection.UpdateTags(ctx, []series.StreamID{output.ID}, map[string]string{keptBeforeTag: text})
}

// recordInputs updates both tags of each stored output whose inputs have changed. It must precede the jobs.
func (r *derivedRunner) recordInputs(ctx context.Context, saved derivedCheckpoint) error {
	var ids, formerIDs []series.StreamID
	for _, planned := range r.instances {
		ids = append(ids, planned.output.ID)
	}
	outputs, err := r.connection.Describe(ctx, ids)
	if err != nil {
		return err
	}
	var updates []series.Stream
	removedIDs := map[int][]series.StreamID{}
	for index, planned := range r.instances {
		output, tag := outputs[index], planned.output.Tags[inputsTag]
		if output == nil || output.Tags[inputsTag] == tag {
			continue
		}
		updates = append(updates, series.Stream{ID: output.ID, Tags: map[string]string{inputsTag: tag}})
		if inputIDs, isKnown := findFormerInputs(output, saved.Streams[output.ID]); isKnown {
			removedIDs[index] = slices.DeleteFunc(slices.Clone(inputIDs), func(id series.StreamID) bool { return slices.Contains(planned.inputIDs, id) })
			formerIDs = append(formerIDs, removedIDs[index]...)
		} else if _, err := r.raiseKeptBefore(ctx, output, series.EndOfTime); err != nil {
			return err
		}
	}
	histories, err := readHistories(ctx, r.connection, formerIDs)
	if err != nil || len(updates) == 0 {
		return err
	}
	for index, removed := range removedIDs {
		if _, err := r.raiseKeptBefore(ctx, outputs[index], histories.findExpiredEnd(removed, maxTolerance)); err != nil {
			return err
		}
	}
	outcomes, err := r.connection.ApplyTagUpdates(ctx, updates)
	return cmp.Or(err, series.SummarizeTagOutcomes(outcomes))
}

// findDeletableStart returns the time from which a job that has read its points may delete those of its output.
// histories must be newer than those points, and deletedIDs, the inputs whose deletion the subscription has reported, older than histories.
func (r *derivedRunner) findDeletableStart(ctx context.Context, current *job, histories streamHistories, deletedIDs []series.StreamID) (int64, error) {
	planned := current.instance
	formerEnd := series.MinTime
	for _, id := range planned.inputIDs {
		switch history := histories[id]; {
		case history.hasDeletion:
			formerEnd = max(formerEnd, histories.findExpiredEnd([]series.StreamID{id}, planned.rule.tolerance))
		case history.stream == nil && slices.Contains(deletedIDs, id):
			formerEnd = series.EndOfTime
		case history.stream == nil:
			r.needsPlan.Notify()
			return series.EndOfTime, fmt.Errorf("the input %s of stream %q is missing, and no deletion of it is recorded", id, planned.output.Name)
		}
	}
	if unrecordedIDs := histories.listUnrecorded(deletedIDs); len(unrecordedIDs) > 0 && formerEnd < series.EndOfTime {
		end, err := r.findUnexplainedEnd(ctx, current, unrecordedIDs)
		if err != nil {
			return series.EndOfTime, err
		}
		formerEnd = max(formerEnd, end)
	}
	keptBefore, err := r.raiseKeptBefore(ctx, histories[planned.output.ID].stream, formerEnd)
	presentIDs := slices.DeleteFunc(slices.Clone(planned.inputIDs), func(id series.StreamID) bool { return histories[id].stream == nil })
	return max(keptBefore, histories.findExpiredEnd(presentIDs, planned.rule.tolerance)), err
}

// findUnexplainedEnd returns the end of the points of the output of current for which one of inputIDs has no sample, no expiry and no recorded deletion.
// An undo leaves no such point, unlike a repair and a deletion whose record has ended. It reads again, because current can precede any of those.
func (r *derivedRunner) findUnexplainedEnd(ctx context.Context, current *job, inputIDs []series.StreamID) (int64, error) {
	planned, end := current.instance, series.MinTime
	for remaining := current.interval; remaining.Start < remaining.End; {
		part, err := readLimitedPoints(ctx, r.connection, job{instance: planned, interval: remaining}, backlogPointCount)
		if err != nil {
			return end, err
		}
		for _, id := range inputIDs {
			times, err := r.listUnexplainedTimes(ctx, &part, id)
			if err != nil {
				return end, err
			} else if len(times) > 0 {
				end = max(end, times[len(times)-1]+1)
			}
			// A kept window does not have the times of its points, so it needs any sample of the input.
			if kept := intersectIntervals(current.keptSpan, part.interval); kept.Start < kept.End {
				if samples := part.getPoints(id, kept).Times; len(samples) == 0 {
					end = max(end, kept.End)
				} else if samples[0] > planned.addMargins(series.Interval{End: current.keptSpan.Start}).End && kept.Start == current.keptSpan.Start {
					end = max(end, samples[0])
				}
			}
		}
		remaining.Start = part.interval.End
	}
	return end, nil
}

// listUnexplainedTimes returns the times of the output of part at which the input with an ID lacks a sample for no recorded reason.
func (r *derivedRunner) listUnexplainedTimes(ctx context.Context, part *job, id series.StreamID) ([]int64, error) {
	planned, start := part.instance, part.findExpiredEnd([]series.StreamID{id})
	times := slices.DeleteFunc(slices.Clone(part.getPoints(planned.output.ID, part.interval).Times), func(pointTime int64) bool {
		return pointTime < start || len(part.getPoints(id, planned.addMargins(series.Interval{Start: pointTime, End: pointTime + 1})).Times) > 0
	})
	if len(times) == 0 {
		return nil, nil
	}
	deletions, err := r.connection.ListDeletions(ctx, series.DeletionFilter{Streams: []series.StreamID{id}})
	for _, deletion := range deletions {
		covered := planned.addMargins(deletion.Interval)
		first, _ := slices.BinarySearch(times, covered.Start)
		last, _ := slices.BinarySearch(times, covered.End)
		times = slices.Delete(times, first, last)
	}
	return times, err
}

// emptyOrphans deletes the points of each former output of a rule that has lost its instance because an input was deleted, or is such an output.
// An input that is merely missing is no reason, because the token can hide it.
func (r *derivedRunner) emptyOrphans(ctx context.Context, saved derivedCheckpoint) error {
	orphans, isUncertain := maps.Clone(saved.Streams), map[series.StreamID]bool{}
	if saved.Streams == nil {
		orphans, isUncertain = r.recoverRecords(ctx)
	}
	for _, planned := range r.instances {
		delete(orphans, planned.output.ID)
	}
	var ids []series.StreamID
	for id, record := range orphans {
		ids = append(append(ids, id), record.InputIDs...)
	}
	histories, err := readHistories(ctx, r.connection, ids)
	if err != nil {
		return err
	}
	maps.DeleteFunc(orphans, func(id series.StreamID, _ derivedRecord) bool {
		output := histories[id].stream
		return output == nil || !slices.ContainsFunc(r.rules, func(rule Rule) bool { return rule.Name == output.Tags[selection.RuleTag] })
	})
	isDeleted := func(id series.StreamID) bool { return histories[id].stream == nil && histories[id].hasDeletion }
	for previousCount := -1; len(orphans) != previousCount; {
		previousCount = len(orphans)
		for id, record := range orphans {
			if !slices.ContainsFunc(record.InputIDs, isDeleted) {
				continue
			}
			output := histories[id].stream
			if isUncertain[id] {
				r.logger.Error("a derived stream keeps its points although an input was deleted, because only the lost state directory has shown "+
					"whether its rule still applies to it; delete them if they no longer apply", "stream", output.Name)
				delete(orphans, id)
				continue
			}
			start, err := r.raiseKeptBefore(ctx, output, histories.findExpiredEnd(record.InputIDs, maxTolerance))
			if err == nil {
				start, err = r.skipKeptWindow(ctx, id, start)
			}
			if err == nil && start < series.EndOfTime {
				err = r.deletePoints(ctx, *output, start)
			}
			if err != nil {
				return err
			}
			histories[id] = streamHistory{hasDeletion: true, expiredBefore: max(start, histories[id].expiredBefore)}
			delete(orphans, id)
		}
	}
	for id, record := range orphans {
		if slices.ContainsFunc(record.InputIDs, func(input series.StreamID) bool { return histories[input].stream == nil }) {
			r.logger.Error("a derived stream keeps its points, but is not computed: an input is missing or outside the prefixes of the token, and no deletion of it is recorded",
				"stream", histories[id].stream.Name)
		}
	}
	return nil
}

// recoverRecords returns the inputs that the tags of the outputs of the rules name, for a state without a checkpoint. isUncertain has the outputs
// of for_each, whose selection can have ended before the deletion of an input. It only logs a failure, which must not stop the other derived streams.
func (r *derivedRunner) recoverRecords(ctx context.Context) (records map[series.StreamID]derivedRecord, isUncertain map[series.StreamID]bool) {
	records, isUncertain = map[series.StreamID]derivedRecord{}, map[series.StreamID]bool{}
	if !slices.ContainsFunc(r.rules, func(rule Rule) bool { return !rule.isAlarm() }) {
		return records, isUncertain
	}
	outputs, _, err := r.connection.FindStreams(ctx, NewDerivedStreamFilter(), 0)
	if err != nil {
		r.reportFailure(ctx, "cannot list the derived streams, so those whose input was deleted before this start keep their points", err)
	}
	for _, output := range outputs {
		inputIDs, isKnown := findFormerInputs(&output, derivedRecord{})
		index := slices.IndexFunc(r.rules, func(rule Rule) bool { return rule.Name == output.Tags[selection.RuleTag] && !rule.isAlarm() })
		if isKnown && index >= 0 && (r.rules[index].ForEach != nil || r.connection.ResolveName(r.rules[index].Store).ID == output.ID) {
			records[output.ID], isUncertain[output.ID] = derivedRecord{InputIDs: inputIDs}, r.rules[index].ForEach != nil
		}
	}
	return records, isUncertain
}

// deletePoints only logs a refusal, which must not stop the other derived streams.
func (r *derivedRunner) deletePoints(ctx context.Context, output series.Stream, start int64) error {
	ack, err := r.writer.DeleteInterval(ctx, output, series.Interval{Start: start, End: series.EndOfTime})
	if err == nil {
		err = ack.Wait(ctx)
	}
	if series.HasCode(err, series.CodeInvalid) {
		r.logger.Error("a derived stream keeps its points, although an input was deleted; delete them yourself", "stream", output.Name, "error", err)
		return nil
	}
	return err
}
