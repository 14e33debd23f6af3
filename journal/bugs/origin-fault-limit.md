# origin-fault-limit: faults of mirrored titles hide a title without any source

Status: fixed

Found by a model testing origins. After 100 reports about titles with a mirror, `status` stayed ready while another title could not play.

**Cause.** The account service dropped any finding beyond its hundredth, and cut its report without sorting it.

**Fix.** A title without a source displaces one that has another, and comes first in the report.

**Test.** `origins/mirrored_faults_hide_unplayable_title`.
