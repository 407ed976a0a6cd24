package rules

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/series"
)

// instance is a rule with its placeholders replaced, and the stream that it writes.
type instance struct {
	rule       *Rule
	expression string
	output     series.Stream
	// referencedIDs has each stream that a name in expression can mean.
	referencedIDs []series.StreamID
	// problem, unless nil, is why the output cannot be written.
	problem error

	// The other fields are set if the expression has compiled.
	quantity *quantity.Quantity
	// evaluationMutex guards the buffers of quantity.
	evaluationMutex sync.Mutex
	// upstream has the derived streams that an alarm depends on, each after its own inputs. The alarm computes their points itself,
	// because they are stored later than their inputs, not in time order, and can have filler until its status word arrives.
	upstream []*instance
	// inputIDs has the streams of the expression, with each of upstream replaced by its inputs. statusIDs has their status streams.
	inputIDs, statusIDs []series.StreamID
	// statusTolerances has the most by which the time of a result can differ from that of its word in each status stream.
	// upstreamTolerance is the highest sum of the tolerances of the rules between the result and an input of upstream.
	statusTolerances  map[series.StreamID]time.Duration
	upstreamTolerance time.Duration
	// readIDs has the streams that an evaluation needs: inputIDs, statusIDs, and the output of a derived stream.
	readIDs []series.StreamID
	// absentStatusIDs has the usual status stream of each input of an alarm, if it does not exist yet.
	absentStatusIDs []series.StreamID
	// tagUpdate, unless nil, corrects the tags of the stored output. A write changes no tag.
	tagUpdate map[string]string
	// fingerprint changes with the rule's expression, tolerance and start, and with the streams and their relevant tags.
	fingerprint uint64
}

// addMargins returns the times of the samples that can affect the result in interval, or the reverse.
func (i *instance) addMargins(interval series.Interval) series.Interval {
	return widenInterval(interval, 3*i.getTotalTolerance())
}

func (i *instance) getTotalTolerance() time.Duration {
	return max(i.rule.tolerance, i.upstreamTolerance)
}

func (j *job) getPoints(id series.StreamID, interval series.Interval) series.Points {
	return slicePoints(j.points[slices.Index(j.instance.readIDs, id)], interval)
}

func slicePoints(points series.Points, interval series.Interval) series.Points {
	start, _ := slices.BinarySearch(points.Times, interval.Start)
	end, _ := slices.BinarySearch(points.Times, max(interval.Start, interval.End))
	return series.Points{Times: points.Times[start:end], Values: points.Values[start:end]}
}

// evaluate returns what a query of the expression in interval would, if the stored points were those of j. An error
// explains an empty result.
func (j *job) evaluate(interval series.Interval) (series.Points, error) {
	computed := map[series.StreamID]series.Points{}
	getPoints := func(id series.StreamID) series.Points {
		if points, exists := computed[id]; exists {
			return points
		}
		return j.getPoints(id, j.instance.addMargins(interval))
	}
	for _, derived := range j.instance.upstream {
		points, err := derived.evaluateExpression(getPoints)
		if err != nil {
			return series.Points{}, err
		}
		computed[derived.output.ID] = slicePoints(points, derived.rule.getStoredInterval())
	}
	points, err := j.instance.evaluateExpression(getPoints)
	return slicePoints(points, interval), err
}

func (i *instance) evaluateExpression(getPoints func(series.StreamID) series.Points) (series.Points, error) {
	i.evaluationMutex.Lock()
	defer i.evaluationMutex.Unlock()
	points, hasUnpairedInputs := i.quantity.EvaluatePoints(getPoints, i.rule.tolerance)
	if hasUnpairedInputs {
		return series.Points{}, fmt.Errorf("rule %q: the streams of %s have no time in common; set a tolerance that pairs their samples", i.rule.Name, i.expression)
	}
	return points, nil
}

// selectOutputNearInputs returns the stored points of the output for which each input still has a sample within maxTolerance.
// They replace the result of a failed evaluation, which does not show that they are wrong.
func (j *job) selectOutputNearInputs() series.Points {
	stored := j.getPoints(j.instance.output.ID, j.interval)
	isNear := make([]bool, len(stored.Times))
	for row, rowTime := range stored.Times {
		nearby := widenInterval(series.Interval{Start: rowTime, End: rowTime + 1}, maxTolerance)
		isNear[row] = !slices.ContainsFunc(j.instance.inputIDs, func(id series.StreamID) bool { return len(j.getPoints(id, nearby).Times) == 0 })
	}
	return selectPoints(series.Points{Times: slices.Clone(stored.Times), Values: slices.Clone(stored.Values)}, isNear)
}

// checkStatusWords reports for each of times, which are in order, whether every status stream has a word there that flags nothing, and is not in formerFlags.
func (j *job) checkStatusWords(times []int64, formerFlags flaggedTimes) []bool {
	i := j.instance
	isConfirmed := slices.Repeat([]bool{true}, len(times))
	for _, id := range i.statusIDs {
		words, next := j.getPoints(id, i.addMargins(j.interval)), 0
		for row, rowTime := range times {
			paired := widenInterval(series.Interval{Start: rowTime, End: rowTime + 1}, i.statusTolerances[id])
			for next < len(words.Times) && words.Times[next] < paired.Start {
				next++
			}
			for next+1 < len(words.Times) && words.Times[next+1] < paired.End && words.Times[next+1]-rowTime < rowTime-words.Times[next] {
				next++ // The nearest word belongs to the sample.
			}
			isConfirmed[row] = isConfirmed[row] && next < len(words.Times) && words.Times[next] < paired.End &&
				!isFlaggedWord(words.Values[next]) && !formerFlags.contains(words.Times[next])
		}
	}
	return isConfirmed
}
