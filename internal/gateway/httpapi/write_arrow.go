package httpapi

import (
	"errors"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/formats/arrowstream"
	"github.com/phasordb/phasordb/series"
)

// arrowBudget adapts a writeMeter to arrowstream.Budget.
type arrowBudget struct {
	meter *writeMeter
	count metadataCount
}

func (b *arrowBudget) ReserveStream(stream series.Stream) error {
	b.meter.addStream(&b.count, stream.Name, stream.Tags)
	return b.meter.failure
}

func (b *arrowBudget) ReservePoints(pointCount int) error {
	b.meter.addBytes(int64(pointCount) * pointBytes)
	return b.meter.failure
}

// parseArrowRequest leaves the validation of the runs to client.Writer.
func parseArrowRequest(body []byte, meter *writeMeter) ([]client.Run, error) {
	columns, err := arrowstream.Decode(body, &arrowBudget{meter: meter})
	if _, hasCode := errors.AsType[*series.Error](err); hasCode || meter.failure != nil {
		return nil, err
	}
	if err != nil {
		return nil, series.Errorf(series.CodeInvalid, "parse the Arrow body: %v", err)
	}
	runs := make([]client.Run, len(columns))
	for index, column := range columns {
		runs[index] = client.Run{Stream: column.Stream, Points: column.Points}
	}
	return runs, nil
}
