# Long COMTRADE channel names lost their difference

**Found by** an independent model tester.

**How it showed.** The power of two sensors, whose names of 133 characters differed only near their start, was exported with the same text, once with `_2`. Stored streams had the same fault.

**Cause.** Each name was shortened to 128 characters without regard to the others.

**Fix.** Names that would become equal keep their start, their end and the text around up to eight differences. Other names are unchanged.

**Test.** `TestCOMTRADEChannelIDsKeepTheDifferencesOfLongExpressions`, `TestCOMTRADEChannelIDsStayDistinct`, `TestPageWithMixedSensors/LongChannelNames`.

**Cost.** The ID of such a channel depends on the other channels of its file, as the suffix did.
