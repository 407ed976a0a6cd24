package series

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestComparisonOfTagsIsExact(t *testing.T) {
	increasing := [][]string{
		{"-8964010000000000001"}, {"-8.96401e18"}, {"-1e-999999999999"}, {"0", "-0.0", "0e5"}, {"1e-400"}, {"13.8", "013.80", "+.138E2", " 138e-1"},
		{"9999999999999999999"}, {"10000000000000000000", "1e19"}, {"10000000000000000001"},
	}
	for tagIndex, tags := range increasing {
		for boundIndex, bounds := range increasing {
			for _, tag := range tags {
				for operator, expected := range map[ComparisonOperator]bool{Less: tagIndex < boundIndex, Greater: tagIndex > boundIndex, NotEqual: tagIndex != boundIndex} {
					comparison := TagComparison{"serial", operator, bounds[0]}
					actual, err := comparison.evaluate(Stream{Tags: map[string]string{"serial": tag}})
					require.NoError(t, err)
					require.Equal(t, expected, actual, "%s: %s", tag, comparison)
				}
			}
		}
	}
}
